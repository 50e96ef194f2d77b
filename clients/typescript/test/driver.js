/** Runs one client call per JSON line on standard input, for tests/clients/test_clients.py. */

import { performance } from "node:perf_hooks";
import process from "node:process";
import { createInterface } from "node:readline";

import { Table } from "apache-arrow";

import { computeDivertedShare } from "../dist/balancing.js";
import { Client } from "../dist/index.js";
import { hashKey } from "../dist/keys.js";
import {
  computeEjectionMs,
  computeMaxEjectedCount,
  hasRoomForEjection,
  isBusierThanPeers,
  OutlierDetector,
} from "../dist/outliers.js";

const RULES = { computeDivertedShare, hasRoomForEjection, hashKey, isBusierThanPeers };
const client = new Client(...JSON.parse(process.argv[2]));

function reviveValue(name, value) {
  if (name === "signal") return globalThis.AbortSignal.timeout(value);
  if (value?.global) return globalThis[value.global];
  if (value?.inherited) return Object.create(value.inherited);
  if (value?.proxied) return new Proxy({}, { get: (_, property) => value.proxied[property] });
  if (value?.getter) {
    const [property, result] = value.getter;
    return Object.create(Object.defineProperty({}, property, { get: () => result }));
  }
  if (value?.bytes) return Uint8Array.from(value.bytes);
  return value?.bigint ? BigInt(value.bigint) : value;
}

function replaceValue(_name, value) {
  if (value instanceof Table) return value.toArray();
  return typeof value === "bigint" ? value.toString() : value;
}

function applyOutlierRule({ cases, nodeCounts, earlierCounts }) {
  const listScores = ({ intervals }) => {
    const detector = new OutlierDetector();
    return intervals.map((interval) => {
      detector.recordInterval(interval.slice(0, 2), interval.slice(2, 4));
      return [detector.score, detector.isOutlier()];
    });
  };
  return {
    scores: cases.map(listScores),
    maxEjectedCounts: nodeCounts.map(computeMaxEjectedCount),
    ejectionSeconds: earlierCounts.map((count) => computeEjectionMs(count) / 1_000),
  };
}

function advanceClock(durationMs) {
  const readClock = performance.now.bind(performance);
  performance.now = () => readClock() + durationMs;
  return null;
}

async function runCall([method, ...parameters]) {
  try {
    if (method in RULES) return { result: RULES[method](...parameters) ?? null };
    if (method === "advanceClock") return { result: advanceClock(...parameters) };
    if (method === "applyOutlierRule") return { result: applyOutlierRule(...parameters) };
    if (method === "getRowsConcurrently") {
      const [index, keys, options] = parameters;
      return { result: await Promise.all(keys.map((key) => client.getRows(index, key, options))) };
    }
    return { result: (await client[method](...parameters)) ?? null };
  } catch ({ name, message, status, code }) {
    return { error: { name, message, status, code } };
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const reply = await runCall(JSON.parse(line, reviveValue));
  process.stdout.write(`${JSON.stringify(reply, replaceValue)}\n`);
}
await client.close();
