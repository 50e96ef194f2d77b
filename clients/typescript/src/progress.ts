/** Keeps the attempts of one request from downloading a large answer at the same time. */

import { setTimeout as sleep } from "node:timers/promises";

import type { Dispatcher } from "undici";

// crates/lakeseek-client/src/transport/progress.rs explains these constants.
export const MIN_TRACKED_BODY_BYTES = 256 << 10;
const STALL_TIMEOUT_MS = 250;

export class BodyProgress {
  /** Until this time, a body counts as arriving. */
  stallTimeMs = -Infinity;

  /** Reads a large answer only while no other is arriving, and until `signal` is aborted. */
  async readBody(
    { statusCode, headers, body }: Dispatcher.ResponseData,
    signal: AbortSignal,
  ): Promise<Uint8Array> {
    if (statusCode !== 200 || Number(headers["content-length"]) < MIN_TRACKED_BODY_BYTES) {
      return body.bytes();
    }
    const chunks: Buffer[] = [];
    for await (const chunk of body) {
      while (chunks.length === 0 && this.stallTimeMs > performance.now()) {
        await sleep(this.stallTimeMs - performance.now());
      }
      signal.throwIfAborted();
      this.stallTimeMs = performance.now() + STALL_TIMEOUT_MS;
      chunks.push(chunk as Buffer);
    }
    const bytes = Buffer.concat(chunks);
    return new Uint8Array(bytes.buffer, bytes.byteOffset, bytes.length);
  }
}
