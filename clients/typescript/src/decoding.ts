/** Decodes responses, and verifies that they are complete. */

import { RecordBatchReader, Table, tableFromIPC } from "apache-arrow";

import { InvalidResponseError } from "./errors.js";
import { ARROW_CONTENT_TYPE, JSON_CONTENT_TYPE, parseJson, type Response } from "./transport.js";
import type { Answer, ArrowRows, JsonRows, Page, Snapshot, Summary } from "./types.js";

/** An endpoint together with one encoding of its answer. */
export interface Operation<Result> {
  endpoint: string;
  accept: string;
  decode: (response: Response) => Result;
}

export const ARROW_PAGE: Operation<ArrowRows> = {
  endpoint: "rows",
  accept: ARROW_CONTENT_TYPE,
  decode(response) {
    const table = tableFromIPC(response.body);
    return { ...parsePage(response, table.numRows), table };
  },
};

export const JSON_PAGE: Operation<JsonRows<unknown>> = {
  endpoint: "rows",
  accept: JSON_CONTENT_TYPE,
  decode(response) {
    const { rows } = parseJson<{ rows: unknown[] }>(response);
    return { ...parsePage(response, rows.length), rows };
  },
};

export const ARROW_AGGREGATE = { ...ARROW_PAGE, endpoint: "aggregate" };
export const JSON_AGGREGATE = { ...JSON_PAGE, endpoint: "aggregate" };

export const ARROW_BATCH: Operation<ArrowRows[]> = {
  endpoint: "rows:batch",
  accept: ARROW_CONTENT_TYPE,
  decode(response) {
    const batches = RecordBatchReader.from(response.body).readAll();
    const rowCount = batches.reduce((sum, batch) => sum + batch.numRows, 0);
    const page = parsePage(response, rowCount);
    return batches.map((batch) => ({ ...page, table: new Table(batch) }));
  },
};

export const JSON_BATCH: Operation<JsonRows<unknown>[]> = {
  endpoint: "rows:batch",
  accept: JSON_CONTENT_TYPE,
  decode(response) {
    const { results } = parseJson<{ results: { rows: unknown[] }[] }>(response);
    const rowCount = results.reduce((sum, { rows }) => sum + rows.length, 0);
    const page = parsePage(response, rowCount);
    return results.map(({ rows }) => ({ ...page, rows }));
  },
};

export const SUMMARY: Operation<Summary> = {
  endpoint: "summary",
  accept: JSON_CONTENT_TYPE,
  decode(response) {
    const { row_count, min, max, sums } = parseJson<Summary & { row_count: number }>(response);
    return { ...parseAnswer(response), rowCount: row_count, min, max, sums };
  },
};

export function decodeResponse<Result>(
  response: Response,
  decode: (response: Response) => Result,
): Result {
  try {
    return decode(response);
  } catch (cause) {
    // The message of a JSON syntax error quotes the body, which holds rows.
    const reason = cause instanceof SyntaxError ? "malformed JSON" : String(cause);
    throw new InvalidResponseError(`invalid response from ${response.nodeUrl}: ${reason}`);
  }
}

/** Checks `rowCount`, because an Arrow stream that is cut between two messages still parses. */
function parsePage(response: Response, rowCount: number): Page {
  const expected = Number(requireHeader(response, "row-count"));
  if (rowCount !== expected) throw new Error(`expected ${expected} rows, found ${rowCount}`);
  return { ...parseAnswer(response), nextCursor: getHeader(response, "next-cursor") };
}

function parseAnswer(response: Response): Answer {
  const timestampMs = getHeader(response, "snapshot-timestamp-ms");
  const schemaId = getHeader(response, "schema-id");
  const snapshot: Snapshot = {
    snapshotId: getHeader(response, "snapshot-id"),
    timestamp: timestampMs === null ? null : new Date(Number(timestampMs)),
    schemaId: schemaId === null ? null : Number(schemaId),
    version: Number(requireHeader(response, "version")),
    stale: requireHeader(response, "stale") === "true",
    staleReason: getHeader(response, "stale-reason"),
    lagMs: Number(requireHeader(response, "lag-ms")),
  };
  const joined = getHeader(response, "joined-snapshots");
  if (joined !== null) {
    snapshot.joined = Object.fromEntries((JSON.parse(joined) as JoinedSnapshot[]).map(parseJoined));
  }
  return { snapshot, nodeUrl: response.nodeUrl };
}

interface JoinedSnapshot {
  name: string;
  snapshot_id: string | null;
  snapshot_timestamp: string | null;
  schema_id: number;
  version: number;
  stale: boolean;
  stale_reason: string | null;
  lag_ms: number;
}

function parseJoined(joined: JoinedSnapshot): [string, Snapshot] {
  const snapshot = {
    snapshotId: joined.snapshot_id,
    timestamp: joined.snapshot_timestamp === null ? null : new Date(joined.snapshot_timestamp),
    schemaId: joined.schema_id,
    version: joined.version,
    stale: joined.stale,
    staleReason: joined.stale_reason,
    lagMs: joined.lag_ms,
  };
  return [joined.name, snapshot];
}

function getHeader(response: Response, suffix: string): string | null {
  return response.headers[`lakeseek-${suffix}`]?.toString() ?? null;
}

function requireHeader(response: Response, suffix: string): string {
  const value = getHeader(response, suffix);
  if (value === null) throw new Error(`header lakeseek-${suffix} is missing`);
  return value;
}
