/** Keeps a slow client from opening and abandoning connections, which would make it slower still. */

// crates/lakeseek-client/src/transport.rs and transport/pool.rs explain these constants.
const MAX_HANDSHAKE_COUNT = 4;
const WAITERS_PER_HANDSHAKE = 4;
const HANDSHAKE_STALL_MS = 250;
const DRAIN_MS = 1_000;

/** Admits the requests to one origin that find an open connection, and a few that will open one. */
export class ConnectionGate {
  #openCount = 0;
  #activeCount = 0;
  /** Grows while requests wait, because handshakes may have stalled. */
  #stalledCount = 0;
  #hasStallTimer = false;
  /** In the order of their arrival. */
  readonly #waiters = new Set<() => void>();

  /**
   * Runs `exchange` once it is admitted. Its signal follows `signal` after a delay, in which the
   * request can finish and keep its connection.
   */
  async runExchange<Result>(
    signal: AbortSignal,
    exchange: (signal: AbortSignal) => Promise<Result>,
  ): Promise<Result> {
    await this.#waitForAdmission(signal);
    const controller = new AbortController();
    let drainTimer: NodeJS.Timeout | undefined;
    const startDrain = () => {
      drainTimer = setTimeout(() => controller.abort(), DRAIN_MS).unref();
    };
    signal.addEventListener("abort", startDrain);
    try {
      signal.throwIfAborted();
      return await exchange(controller.signal);
    } finally {
      signal.removeEventListener("abort", startDrain);
      clearTimeout(drainTimer);
      this.#activeCount -= 1;
      this.#admitWaiters();
    }
  }

  addOpenConnections(count: number): void {
    this.#openCount = Math.max(this.#openCount + count, 0);
    this.#admitWaiters();
  }

  #waitForAdmission(signal: AbortSignal): Promise<void> {
    signal.throwIfAborted();
    return new Promise((resolve, reject) => {
      const admit = () => {
        signal.removeEventListener("abort", leave);
        resolve();
      };
      const leave = () => {
        this.#waiters.delete(admit);
        reject(signal.reason as Error);
      };
      signal.addEventListener("abort", leave);
      this.#waiters.add(admit);
      this.#admitWaiters();
    });
  }

  #getHandshakeLimit(): number {
    const requestCount = this.#waiters.size + this.#activeCount - this.#openCount;
    const count = Math.ceil(requestCount / WAITERS_PER_HANDSHAKE);
    return Math.min(Math.max(count, 1), MAX_HANDSHAKE_COUNT);
  }

  #admitWaiters(): void {
    const limit = this.#openCount + this.#stalledCount + this.#getHandshakeLimit();
    for (const admit of this.#waiters) {
      if (this.#activeCount >= limit) break;
      this.#waiters.delete(admit);
      this.#activeCount += 1;
      admit();
    }
    if (this.#waiters.size === 0) {
      this.#stalledCount = 0;
      return;
    }
    if (this.#hasStallTimer) return;
    this.#hasStallTimer = true;
    setTimeout(() => {
      this.#hasStallTimer = false;
      this.#stalledCount += this.#getHandshakeLimit();
      this.#admitWaiters();
    }, HANDSHAKE_STALL_MS).unref();
  }
}
