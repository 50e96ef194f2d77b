/** The text form of keys and bounds, and the hash that assigns a key to a shard. */

import murmurhash from "murmurhash";

import type { Bound, Key, KeyPart } from "./types.js";

const MILLISECONDS_PER_DAY = 86_400_000;

export interface KeyType {
  type: string;
  scale?: number;
}

export type KeyText = string | string[];

function isPartList(key: Key): key is readonly KeyPart[] {
  return Array.isArray(key);
}

export function formatKey(key: Key): KeyText {
  return isPartList(key) ? Array.from(key, formatValue) : formatValue(key);
}

/** Spells `value` as JSON rows do. */
export function formatValue(value: KeyPart | Bound): string {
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
  const names: string[] = [];
  for (const key of keys) {
    (isPartList(key) ? key : [key]).forEach((part, index) => {
      const known = (names[index] ??= "any");
      if (typeof part === "string") return;
      names[index] = part instanceof Uint8Array ? "base64" : "text";
      if (known !== "any" && known !== names[index]) {
        throw new TypeError("keys must not mix Uint8Array with other types");
      }
    });
  }
  return names.some((name) => name !== "any") ? names.join() : undefined;
}

/**
 * Returns the 31-bit hash that selects the shard, or undefined if `key` does not have `keyTypes`.
 * For one part, it is Iceberg's bucket hash. Each part but the last follows its length.
 */
export function hashKey(keyTypes: readonly KeyType[], key: KeyText): number | undefined {
  const texts = typeof key === "string" ? [key] : key;
  if (texts.length !== keyTypes.length) return undefined;
  try {
    const chunks = keyTypes.flatMap((keyType, index) => {
      const part = encodeKey(keyType, texts[index] ?? "");
      return index + 1 < texts.length ? [Uint8Array.from(encodeVarint(part.length)), part] : [part];
    });
    return murmurhash.v3(Buffer.concat(chunks), 0) & 0x7fff_ffff;
  } catch {
    return undefined;
  }
}

function encodeVarint(value: number): number[] {
  return value < 0x80 ? [value] : [(value & 0x7f) | 0x80, ...encodeVarint(value >> 7)];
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
