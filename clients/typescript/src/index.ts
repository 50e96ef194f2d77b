/** TypeScript client for lakeseek: exact key lookups from Iceberg tables. */

export { Client } from "./client.js";
export * from "./errors.js";
export type * from "./types.js";
