/** The operations of the HTTP API. */

import { Table } from "apache-arrow";

import {
  ARROW_AGGREGATE,
  ARROW_BATCH,
  ARROW_PAGE,
  decodeResponse,
  JSON_AGGREGATE,
  JSON_BATCH,
  JSON_PAGE,
  type Operation,
  SUMMARY,
} from "./decoding.js";
import { Dispatcher } from "./dispatch.js";
import { InvalidResponseError, RefusedError } from "./errors.js";
import { findKeyEncoding, formatKey, formatValue } from "./keys.js";
import { BodyProgress } from "./progress.js";
import {
  buildSettings,
  flattenOptions,
  refuseOptions,
  refuseUnserializableOptions,
  RENAMED_PARAMETERS,
} from "./settings.js";
import { parseJson, TIMEOUT_MARGIN_MS } from "./transport.js";
import type {
  AggregateOptions,
  AllRowsOptions,
  ArrowRows,
  ClientOptions,
  ClusterStatus,
  IndexStatus,
  JsonRow,
  JsonRows,
  Key,
  LookupOptions,
  Page,
  PageOptions,
  RowOptions,
  Summary,
} from "./types.js";

/** The page size after `response_too_large`. Each further refusal divides it by 8. */
const FALLBACK_PAGE_SIZE = 32_768;
const MAX_PAGING_RESTARTS = 5;

/** A client for one cluster. Create one and share it. */
export class Client {
  readonly #dispatcher: Dispatcher;

  /** `urls` are the base URLs of some nodes, or of a load balancer. */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    this.#dispatcher = new Dispatcher(buildSettings(urls, options));
  }

  /** Returns all rows of `key` in one snapshot, in as many requests as they need. */
  async getRows(index: string, key: Key, options: AllRowsOptions = {}): Promise<ArrowRows> {
    const { pages, lastPage } = await this.#getAllPages(ARROW_PAGE, index, key, options);
    if (pages.length === 1) return lastPage;
    return { ...lastPage, table: new Table(pages.flatMap((page) => page.table.batches)) };
  }

  /** Like `getRows`, with plain objects. `Row` is not verified. */
  async getJsonRows<Row = JsonRow>(
    index: string,
    key: Key,
    options: AllRowsOptions = {},
  ): Promise<JsonRows<Row>> {
    const { pages, lastPage } = await this.#getAllPages(JSON_PAGE, index, key, options);
    return { ...lastPage, rows: pages.flatMap((page) => page.rows as Row[]) };
  }

  /** Returns `options.limit` rows of `key`, plus ties. */
  async getPage(index: string, key: Key, options: PageOptions): Promise<ArrowRows> {
    return this.#postLookup(ARROW_PAGE, index, { key }, options);
  }

  async getJsonPage<Row = JsonRow>(
    index: string,
    key: Key,
    options: PageOptions,
  ): Promise<JsonRows<Row>> {
    const page = await this.#postLookup(JSON_PAGE, index, { key }, options);
    return page as JsonRows<Row>;
  }

  /** Returns the rows of each of `keys`, in their order, all from one snapshot. */
  getBatch(index: string, keys: readonly Key[], options: RowOptions = {}): Promise<ArrowRows[]> {
    return this.#postBatch(ARROW_BATCH, index, keys, options);
  }

  getJsonBatch<Row = JsonRow>(
    index: string,
    keys: readonly Key[],
    options: RowOptions = {},
  ): Promise<JsonRows<Row>[]> {
    return this.#postBatch(JSON_BATCH, index, keys, options) as Promise<JsonRows<Row>[]>;
  }

  /** Returns one row for each group of the rows of `key`. */
  async getAggregate(index: string, key: Key, options: AggregateOptions = {}): Promise<ArrowRows> {
    return this.#postLookup(ARROW_AGGREGATE, index, { key }, options);
  }

  async getJsonAggregate<Row = JsonRow>(
    index: string,
    key: Key,
    options: AggregateOptions = {},
  ): Promise<JsonRows<Row>> {
    const page = await this.#postLookup(JSON_AGGREGATE, index, { key }, options);
    return page as JsonRows<Row>;
  }

  /** Returns the row count, order bounds and configured sums of `key`. */
  async getSummary(index: string, key: Key, options: LookupOptions = {}): Promise<Summary> {
    return this.#postLookup(SUMMARY, index, { key }, options);
  }

  async getIndexStatus(index: string): Promise<IndexStatus> {
    return this.#getJson(buildIndexPath(index));
  }

  getStatus(): Promise<ClusterStatus> {
    return this.#getJson("/v1/status");
  }

  /** Closes all connections. Requests in progress fail. */
  close(): Promise<void> {
    return this.#dispatcher.close();
  }

  /** The service accepts a cursor only while the earlier pages are exact for its snapshot. */
  async #getAllPages<Result extends Page>(
    operation: Operation<Result>,
    index: string,
    key: Key,
    given: AllRowsOptions,
  ): Promise<{ pages: Result[]; lastPage: Result }> {
    const { pageSize, ...options } = flattenOptions(given);
    refuseOptions(options, ["limit", "cursor"], "use pageSize, or getPage for one page");
    const selection = { key };
    let pages: Result[] = [];
    let limit = pageSize;
    let restartCount = 0;
    let sizeError: RefusedError | undefined;
    for (;;) {
      try {
        const pageOptions = { ...options, limit, cursor: pages.at(-1)?.nextCursor };
        const lastPage = await this.#postLookup(operation, index, selection, pageOptions);
        pages.push(lastPage);
        if (lastPage.nextCursor === null) return { pages, lastPage };
      } catch (error) {
        if (!(error instanceof RefusedError)) throw error;
        const { code } = error;
        if (code === "history_changed" && restartCount < MAX_PAGING_RESTARTS) {
          restartCount += 1;
          pages = [];
          continue;
        }
        // An index without an order column cannot be paged.
        if (sizeError && code === "bad_request" && pages.length === 0) throw sizeError;
        if (code !== "response_too_large" || limit === 1) throw error;
        sizeError = error;
        limit = limit ? Math.ceil(limit / 8) : FALLBACK_PAGE_SIZE;
      }
    }
  }

  async #postBatch<Result>(
    operation: Operation<Result[]>,
    index: string,
    keys: readonly Key[],
    options: RowOptions,
  ): Promise<Result[]> {
    refuseOptions(flattenOptions(options), ["limit"], "a batch has no cursors, so use getPage");
    if (keys.length === 0) return [];
    const selection = { keys };
    const results = await this.#postLookup(operation, index, selection, options);
    if (results.length !== keys.length) {
      throw new InvalidResponseError(`expected ${keys.length} results, found ${results.length}`);
    }
    return results;
  }

  async #getJson<Body>(path: string): Promise<Body> {
    const { timeoutMs } = this.#dispatcher.settings;
    return decodeResponse(await this.#dispatcher.sendRequest({ path, timeoutMs }), parseJson<Body>);
  }

  async #postLookup<Result>(
    { endpoint, accept, decode }: Operation<Result>,
    index: string,
    selection: { key: Key } | { keys: readonly Key[] },
    given: PageOptions & AggregateOptions,
  ): Promise<Result> {
    const options = flattenOptions(given);
    refuseOptions(options, RENAMED_PARAMETERS, "spell it in camel case");
    refuseOptions(options, ["key", "keys"], "pass it as an argument");
    refuseUnserializableOptions(options);
    const { router, settings } = this.#dispatcher;
    const {
      from,
      to,
      groupBy,
      orderBy,
      timeZone,
      minVersion,
      minSnapshotId,
      maxLagMs,
      timeoutMs = settings.timeoutMs,
      signal,
      ...others
    } = options;
    const keys = "key" in selection ? [selection.key] : selection.keys;
    const key = "key" in selection ? formatKey(selection.key) : undefined;
    // The service refuses unknown names in `others`, so a misspelled filter is never ignored.
    const body = JSON.stringify({
      ...others,
      key,
      keys: key === undefined ? keys.map(formatKey) : undefined,
      from: from === undefined ? undefined : formatValue(from),
      to: to === undefined ? undefined : formatValue(to),
      group_by: groupBy,
      order_by: orderBy,
      time_zone: timeZone,
      min_version: minVersion,
      min_snapshot_id: minSnapshotId === undefined ? undefined : formatValue(minSnapshotId),
      max_lag_ms: maxLagMs,
      timeout_ms: timeoutMs,
    });
    const path = `${buildIndexPath(index)}/${endpoint}`;
    const request = {
      path,
      body,
      accept,
      signal,
      timeoutMs: timeoutMs + TIMEOUT_MARGIN_MS,
      keyEncoding: findKeyEncoding(keys),
      progress: new BodyProgress(),
    };
    const nodes = key === undefined ? [] : router.listPreferredNodes(index, key);
    return decodeResponse(await this.#dispatcher.sendRequest(request, nodes), decode);
  }
}

function buildIndexPath(index: string): string {
  if (!/^[\w.-]+$/.test(index)) throw new TypeError(`"${index}" is not an index name`);
  return `/v1/indexes/${index}`;
}
