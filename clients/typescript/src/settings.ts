/** Validates the client's options and applies their defaults. */

import type { AggregateOptions, AllRowsOptions, ClientOptions, PageOptions } from "./types.js";

type OptionName = keyof (ClientOptions & AggregateOptions & AllRowsOptions & PageOptions);

/** A `Proxy` can have options that it does not list, so each is also read by its name. */
const OPTION_NAMES = Object.keys({
  aggregates: true,
  ca: true,
  columns: true,
  cursor: true,
  filter: true,
  from: true,
  groupBy: true,
  limit: true,
  maxAttempts: true,
  maxConnectionsPerNode: true,
  maxLagMs: true,
  minHedgeDelayMs: true,
  minSnapshotId: true,
  minVersion: true,
  order: true,
  orderBy: true,
  pageSize: true,
  routing: true,
  signal: true,
  timeoutMs: true,
  timeZone: true,
  to: true,
  token: true,
  zone: true,
} satisfies Record<OptionName, true>);

/** The service's names of the options that this client spells in camel case. */
export const RENAMED_PARAMETERS = [
  "group_by",
  "order_by",
  "time_zone",
  "min_version",
  "min_snapshot_id",
  "max_lag_ms",
  "timeout_ms",
];

export interface Settings extends ClientOptions {
  urls: string[];
  timeoutMs: number;
  minHedgeDelayMs: number;
  maxAttempts: number;
  maxConnectionsPerNode: number;
  routing: boolean;
}

export function buildSettings(urls: string | readonly string[], given: ClientOptions): Settings {
  const options = flattenOptions(given);
  const urlList = typeof urls === "string" ? urls.split(",") : urls;
  if (urlList.length === 0) throw new TypeError("urls must not be empty");
  const { timeoutMs = 5_000, minHedgeDelayMs = 50, maxAttempts = 8, routing = true } = options;
  const { maxConnectionsPerNode = 256 } = options;
  const limits = { timeoutMs, minHedgeDelayMs, maxAttempts, maxConnectionsPerNode };
  for (const [name, value] of Object.entries(limits)) {
    if (!(value >= 1)) throw new RangeError(`${name} is ${value}; expected at least 1`);
  }
  return { ...options, ...limits, routing, urls: urlList.map(normalizeUrl) };
}

/** Copies `options` with its getters and inherited values, which spread syntax omits. */
export function flattenOptions<Options extends object>(options: Options): Options {
  const names = new Set([...OPTION_NAMES, ...RENAMED_PARAMETERS]);
  let source: object | null = options;
  while (source && source !== Object.prototype) {
    for (const [name, descriptor] of Object.entries(Object.getOwnPropertyDescriptors(source))) {
      const isMethod = !descriptor.enumerable && typeof descriptor.value === "function";
      if (!isMethod && name !== "__proto__") names.add(name);
    }
    source = Reflect.getPrototypeOf(source);
  }
  const entries = [...names].map((name): [string, unknown] => [name, Reflect.get(options, name)]);
  return Object.fromEntries(entries.filter(([, value]) => value !== undefined)) as Options;
}

export function maskCredentials(text: string): string {
  return text.replace(/(:\/\/(?:[^/:@]*:)?).*@/, "$1***@");
}

/** `names` are options that would otherwise be ignored. */
export function refuseOptions(options: object, names: readonly string[], advice: string): void {
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined && names.includes(name)) {
      throw new TypeError(`${name} is not an option here; ${advice}`);
    }
  }
}

/** `JSON.stringify` omits such values or writes null, and the service would apply its default. */
export function refuseUnserializableOptions(options: object): void {
  for (const [name, value] of Object.entries(options)) {
    if (typeof value === "function" || typeof value === "symbol") {
      throw new TypeError(`${name} must not be a ${typeof value}`);
    }
    if (Number.isNaN(value)) throw new TypeError(`${name} must not be NaN`);
  }
}

function normalizeUrl(text: string): string {
  const url = text.trim().replace(/\/$/, "");
  if (!/^https?:\/\//.test(url) || !URL.canParse(url)) {
    throw new TypeError(`"${maskCredentials(url)}" is not an http:// or https:// URL`);
  }
  return url;
}
