/** Bounds the attempts beyond the first by the answers that the cluster gives. */

// crates/lakeseek-client/src/budget.rs explains these kinds and constants.
export type AttemptKind = "free" | "failover" | "optional" | "refundable";
const TOKENS_PER_OPTIONAL_ATTEMPT = 10;
const INITIAL_TOKENS = 20 * TOKENS_PER_OPTIONAL_ATTEMPT;
const MAX_TOKENS = 100 * TOKENS_PER_OPTIONAL_ATTEMPT;
const MIN_TOKENS = { failover: -MAX_TOKENS, optional: 0, refundable: -MAX_TOKENS / 2 };

export class RetryBudget {
  #tokens = INITIAL_TOKENS;

  recordAnswer(kind: AttemptKind): void {
    const tokens = kind === "refundable" ? TOKENS_PER_OPTIONAL_ATTEMPT : 1;
    this.#tokens = Math.min(this.#tokens + tokens, MAX_TOKENS);
  }

  /** Returns whether the attempt may be made, and charges it if so. */
  admitAttempt(kind: AttemptKind): boolean {
    if (kind === "free") return true;
    const tokens = this.#tokens - (kind === "failover" ? 1 : TOKENS_PER_OPTIONAL_ATTEMPT);
    if (tokens < MIN_TOKENS[kind]) return false;
    this.#tokens = tokens;
    return true;
  }
}
