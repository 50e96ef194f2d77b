/** The text form of keys and bounds, and the hash that assigns a key to a shard. */

import murmurhash from "murmurhash";

import type { Bound, Key } from "./types.js";

const MILLISECONDS_PER_DAY = 86_400_000;

export interface KeyType {
  type: string;
  scale?: number;
}

/** Spells `value` as JSON rows do. */
export function formatValue(value: Key | Bound): string {
  if (typeof value === "string") return value;
  if (value instanceof Date) return value.toISOString();
  if (value instanceof Uint8Array) return Buffer.from(value).toString("base64");
  // A larger number may be a rounded id, which would select another key's rows.
  if (typeof value === "bigint" || Number.isSafeInteger(value)) return value.toString();
  throw new TypeError(
    "a key or bound must be a string, bigint, Uint8Array, Date, or an integer number below 2^53",
  );
}

/** Returns the value of `lakeseek-key-encoding`. A string spells a key of any type. */
export function findKeyEncoding(keys: readonly Key[]): string | undefined {
  const typedKeys = keys.filter((key) => typeof key !== "string");
  const [encoding, otherEncoding] = new Set(
    typedKeys.map((key) => (key instanceof Uint8Array ? "base64" : "text")),
  );
  if (otherEncoding) throw new TypeError("keys must not mix Uint8Array with other types");
  return encoding;
}

/** Returns Iceberg's 31-bit bucket hash, or undefined if `text` is not a value of `keyType`. */
export function hashKey(keyType: KeyType, text: string): number | undefined {
  try {
    return murmurhash.v3(encodeKey(keyType, text), 0) & 0x7fff_ffff;
  } catch {
    return undefined;
  }
}

function encodeKey(keyType: KeyType, text: string): Uint8Array {
  switch (keyType.type) {
    case "int":
    case "long":
      return encodeInteger(BigInt(text));
    case "date":
      return encodeInteger(BigInt(Date.parse(text) / MILLISECONDS_PER_DAY));
    case "binary":
    case "fixed":
      return Buffer.from(text, "base64");
    case "uuid":
      return Buffer.from(text.replaceAll("-", ""), "hex");
    case "decimal":
      return encodeDecimal(text, keyType.scale ?? 0);
    default:
      return Buffer.from(text);
  }
}

function encodeInteger(value: bigint): Uint8Array {
  const bytes = Buffer.alloc(8);
  bytes.writeBigInt64LE(value);
  return bytes;
}

/** Returns the shortest big-endian two's complement of the unscaled value. */
function encodeDecimal(text: string, scale: number): Uint8Array {
  const [integer = "", fraction = ""] = text.split(".");
  const unscaled = BigInt(integer + fraction.slice(0, scale).padEnd(scale, "0"));
  let bitCount = 8;
  while (BigInt.asIntN(bitCount, unscaled) !== unscaled) bitCount += 8;
  const digits = BigInt.asUintN(bitCount, unscaled).toString(16);
  return Buffer.from(digits.padStart(bitCount / 4, "0"), "hex");
}
