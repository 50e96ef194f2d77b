/** Options and answers. */

import type { Table } from "apache-arrow";

/** A `number` must be a safe integer. UUID, date and decimal keys are strings. */
export type KeyPart = string | bigint | number | Uint8Array;
/** A value of the key column, or an array with one for each of several. */
export type Key = KeyPart | readonly KeyPart[];
export type Bound = string | bigint | number | Date;

export interface ClientOptions {
  /** The bearer token, or a function that returns the current one. */
  token?: string | (() => string | Promise<string>);
  /** PEM certificates to trust instead of the default roots. */
  ca?: string;
  /** Bounds one page, retries included. The default is 5,000. */
  timeoutMs?: number;
  /** The least time before a request is also sent to another node. The default is 50. */
  minHedgeDelayMs?: number;
  /** The most requests for one page. 1 disables failover and hedging. The default is 8. */
  maxAttempts?: number;
  /** The most connections to one URL, besides one for health checks. The default is 256. */
  maxConnectionsPerNode?: number;
  /** Whether to discover the nodes and send each key to its replica. The default is true. */
  routing?: boolean;
  /** The `--zone` of the nearest nodes. They get the lookups while they are healthy and not busy. */
  zone?: string;
}

export interface LookupOptions {
  /** The inclusive lower bound on the order column. */
  from?: Bound;
  /** The exclusive upper bound on the order column. */
  to?: Bound;
  /** An IANA name, for `date_trunc`, `extract` and times without an offset. The default is UTC. */
  timeZone?: string;
  /** Wait until the index has reached this version. */
  minVersion?: number;
  /** Wait until the index serves this Iceberg snapshot or Delta Lake version, or a later one. */
  minSnapshotId?: string | bigint | number;
  /** Refuse an answer with more lag. */
  maxLagMs?: number;
  /** Overrides the client's timeout. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

export interface FilterOptions extends LookupOptions {
  /** A SQL predicate, such as `ms_played >= 30000 AND NOT skipped`. */
  filter?: string;
}

export interface AggregateOptions extends FilterOptions {
  /** Such as `artist_id` and `date_trunc('month', played_at) AS month`. */
  groupBy?: readonly string[];
  /** Such as `count` (the default), `sum(ms_played)` and `count(distinct artist_id)`. */
  aggregates?: readonly string[];
  /** Output columns, each with an optional `asc` or `desc`. */
  orderBy?: readonly string[];
  /** The number of groups to return. */
  limit?: number;
}

export interface RowOptions extends FilterOptions {
  columns?: readonly string[];
  order?: "asc" | "desc";
}

export interface AllRowsOptions extends RowOptions {
  /** The rows per request. By default, pages are used only if one response would be too large. */
  pageSize?: number;
}

export interface PageOptions extends RowOptions {
  /** The rows in the page, which ties can exceed. */
  limit?: number;
  /** The `nextCursor` of the previous page. */
  cursor?: string | null;
}

/** The table snapshot that an answer is exact for, and its freshness. */
export interface Snapshot {
  snapshotId: string | null;
  timestamp: Date | null;
  /** The schema in which the snapshot was read. Null from a node that does not report it. */
  schemaId: number | null;
  version: number;
  stale: boolean;
  staleReason: string | null;
  lagMs: number;
  /** By the name of each join that the lookup has used, if any. `stale` and `lagMs` cover these too. */
  joined?: Record<string, Snapshot>;
}

export interface Answer {
  snapshot: Snapshot;
  /** The base URL that answered. */
  nodeUrl: string;
}

export interface Page extends Answer {
  /** Not null only if `limit` left rows out. */
  nextCursor: string | null;
}

/** Values of type `long` are `bigint`. */
export interface ArrowRows extends Page {
  table: Table;
}

export type JsonValue = string | number | boolean | null | JsonValue[] | JsonRow;

export interface JsonRow {
  [column: string]: JsonValue;
}

/** Values of type `long` and `decimal` are strings. */
export interface JsonRows<Row = JsonRow> extends Page {
  rows: Row[];
}

/** `min` and `max` bound the order column. Values are spelled as in JSON rows. */
export interface Summary extends Answer {
  rowCount: number;
  min: string | number | null;
  max: string | number | null;
  sums: Record<string, string | number | null>;
}

export interface ColumnInfo {
  id: number;
  name: string;
  type: string;
  required: boolean;
  comment?: string;
}

export interface JoinStatus {
  name: string;
  column: string;
  index: string;
  schema: ColumnInfo[];
  row_count: number;
  resident_bytes: number;
  error: string | null;
}

/** The snapshot's members are absent while `ready` is false. */
export interface IndexStatus {
  name: string;
  ready: boolean;
  snapshot_id?: string | null;
  snapshot_timestamp?: string | null;
  version?: number;
  stale?: boolean;
  stale_reason?: string | null;
  lag_ms?: number;
  key_column: string;
  key_columns: string[];
  order_column: string | null;
  schema: ColumnInfo[];
  joins?: JoinStatus[];
  file_count: number;
  table_bytes: number;
  unclustered_file_count: number;
  unclustered_bytes: number;
  newest_unclustered_file: string | null;
  /** How many data files a lookup reads, from a sample of keys. */
  layout: {
    sampled_key_count: number;
    newest_reads_per_key: number;
    merge_backlog_reads_per_key: number;
    merge_backlog_bytes: number;
  } | null;
  covering_bytes: number;
  included_columns: string[];
  included_bytes: number;
  included_error: string | null;
  shard_count: number;
  segments: Record<string, number>;
  progress: Record<string, number | null> | null;
  blocked: { reason: string; message: string; file: string | null } | null;
  unreadable_file_count: number;
  unreadable_files: { file: string; message: string }[];
}

export interface NodeInfo {
  id: number;
  url: string;
  rpc_address: string;
  zone: string;
  roles: { serve: boolean; index: boolean };
}

export interface ClusterStatus {
  node_id: number;
  leader_id: number | null;
  nodes: NodeInfo[];
  lost_nodes: { id: number; url: string; lost_at: string }[];
  ejected_node_ids: number[];
  starting_node_ids: number[];
  indexes: IndexStatus[];
}
