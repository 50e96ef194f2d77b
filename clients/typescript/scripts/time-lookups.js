/** Prints the duration of each of many identical lookups, for scripts/time_clients.py. */

import assert from "node:assert/strict";
import { performance } from "node:perf_hooks";
import process from "node:process";
import { json } from "node:stream/consumers";

import { Client } from "../dist/index.js";

const job = await json(process.stdin);
const { key, ...options } = job.request;
const client = new Client(job.url, job.options);
const durationsMs = [];
while (durationsMs.length < job.lookup_count) {
  const startTimeMs = performance.now();
  const rowCount =
    job.format === "arrow"
      ? (await client.getRows("history", key, options)).table.numRows
      : (await client.getJsonRows("history", key, options)).rows.length;
  durationsMs.push(performance.now() - startTimeMs);
  assert.equal(rowCount, job.row_count);
}
await client.close();
process.stdout.write(JSON.stringify(durationsMs));
