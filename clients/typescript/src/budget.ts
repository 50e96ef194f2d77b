/** Bounds the attempts beyond the first by the answers that the cluster gives. */

// crates/lakeseek-client/src/budget.rs explains these kinds and constants.
export type AttemptKind = "free" | "failover" | "optional";
const TOKENS_PER_OPTIONAL_ATTEMPT = 10;
const INITIAL_TOKENS = 20 * TOKENS_PER_OPTIONAL_ATTEMPT;
const MAX_TOKENS = 100 * TOKENS_PER_OPTIONAL_ATTEMPT;
const THROTTLING_MS = 3_000;

export class RetryBudget {
  #tokens = INITIAL_TOKENS;
  #throttledUntilMs = 0;

  recordThrottling(): void {
    this.#throttledUntilMs = performance.now() + THROTTLING_MS;
  }

  isStoreThrottling(): boolean {
    return performance.now() < this.#throttledUntilMs;
  }

  recordAnswer(): void {
    this.#tokens = Math.min(this.#tokens + 1, MAX_TOKENS);
  }

  /** Returns whether the attempt may be made, and charges it if so. */
  admitAttempt(kind: AttemptKind): boolean {
    if (kind === "free") return true;
    const isOptional = kind === "optional";
    const tokens = this.#tokens - (isOptional ? TOKENS_PER_OPTIONAL_ATTEMPT : 1);
    if (tokens < (isOptional ? 0 : -MAX_TOKENS)) return false;
    this.#tokens = tokens;
    return true;
  }
}
