/** Limits the requests in flight to a node that is shedding load. */

// crates/lakeseek-client/src/window.rs explains these constants.
const LIFETIME_MS = 1_000;
const MIN_SIZE = 2;
const GROWTH_PER_ANSWER = 0.1;
const MAX_SIZE_PER_REQUEST_IN_FLIGHT = 1.25;

export class SendWindow {
  #size = Infinity;
  #expiryTimeMs = -Infinity;
  /** A load balancer's URL leads to several nodes. */
  readonly #sheddingNodeIds = new Set<string>();

  /** Returns infinity if there is no limit. */
  getSize(): number {
    return performance.now() < this.#expiryTimeMs ? this.#size : Infinity;
  }

  recordRefusal(nodeId: string, inFlightCount: number): void {
    if (this.getSize() === Infinity) this.#sheddingNodeIds.clear();
    this.#sheddingNodeIds.add(nodeId);
    const maxSize = MIN_SIZE + MAX_SIZE_PER_REQUEST_IN_FLIGHT * inFlightCount;
    this.#size = Math.max(Math.min(this.getSize() - 1, maxSize), MIN_SIZE);
    this.#expiryTimeMs = performance.now() + LIFETIME_MS;
  }

  /** An answer from a node that has shed nothing lifts the window. */
  recordAnswer(nodeId: string): void {
    if (!this.#sheddingNodeIds.has(nodeId)) this.#expiryTimeMs = -Infinity;
    this.#size += GROWTH_PER_ANSWER;
  }
}
