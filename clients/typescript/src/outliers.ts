/** Finds a node whose share of late and failed lookups stays far above its peers', and ejects it. */

// crates/lakeseek-types/src/outliers.rs explains these constants.
const INTERVAL_MS = 200;
const EJECTION_SCORE = 4;
const TOLERATED_SHARE = 0.02;
const TOLERATED_PEER_MULTIPLE = 3;
const MIN_PEER_LOOKUP_COUNT = 10;
const HISTORY_WEIGHT = 0.95;
const FIRST_EJECTION_MS = 4_000;
const MAX_DOUBLING_COUNT = 3;
const BUSY_UTILIZATION = 65;
const BUSY_UTILIZATION_GAP = 5;
const MAX_PEER_UTILIZATION = 80;
const MARGINAL_COST_RATIO = 0.65;
// crates/lakeseek-client/src/ejection.rs explains these.
export const LATE_DELAY_RATIO = 1.2;
const PEER_SAMPLE_SHARE = 0.25;

/** A miss is a lookup that was late or failed. */
export type OutcomeCounts = readonly [lookupCount: number, missCount: number];
export const ZERO_COUNTS: OutcomeCounts = [0, 0];

export function addCounts(left: OutcomeCounts, right: OutcomeCounts): OutcomeCounts {
  return [left[0] + right[0], left[1] + right[1]];
}

function subtractCounts(left: OutcomeCounts, right: OutcomeCounts): OutcomeCounts {
  return [left[0] - right[0], left[1] - right[1]];
}

function clampValue(value: number, min: number, max: number): number {
  return Math.min(Math.max(value, min), max);
}

/** Sums one node's misses beyond the tolerated ones. */
export class OutlierDetector {
  score = 0;
  /** The counts of an interval that continues. */
  #ownCounts = ZERO_COUNTS;
  #peerCounts = ZERO_COUNTS;
  /** Moving sums of the peers' counts. */
  #lookupSum = 0;
  #missSum = 0;

  recordInterval(ownCounts: OutcomeCounts, peerCounts: OutcomeCounts): void {
    this.#ownCounts = addCounts(this.#ownCounts, ownCounts);
    this.#peerCounts = addCounts(this.#peerCounts, peerCounts);
    const [lookupCount, missCount] = this.#ownCounts;
    const [peerLookupCount, peerMissCount] = this.#peerCounts;
    const hasManyMisses = missCount > TOLERATED_SHARE * lookupCount;
    if (hasManyMisses && peerLookupCount < MIN_PEER_LOOKUP_COUNT) return;
    this.#lookupSum = HISTORY_WEIGHT * this.#lookupSum + peerLookupCount;
    this.#missSum = HISTORY_WEIGHT * this.#missSum + peerMissCount;
    const intervalShare = peerMissCount / Math.max(peerLookupCount, 1);
    const cautiousShare = (peerMissCount + 1) / (peerLookupCount + 1);
    const lastingShare = (this.#missSum + 1) / (this.#lookupSum + 1);
    const peerShare = Math.max(Math.min(lastingShare, cautiousShare), intervalShare);
    const toleratedShare = TOLERATED_SHARE + TOLERATED_PEER_MULTIPLE * peerShare;
    const excessCount = missCount - toleratedShare * lookupCount;
    this.score = clampValue(this.score + clampValue(excessCount, -1, 1), 0, EJECTION_SCORE);
    this.#ownCounts = this.#peerCounts = ZERO_COUNTS;
  }

  isOutlier(): boolean {
    return this.score >= EJECTION_SCORE;
  }

  /** Returns whether several misses wait for a comparison with the peers. */
  needsPeerLookups(): boolean {
    return this.#ownCounts[1] > 1;
  }
}

export function isBusierThanPeers(ownPercent: number, peerPercent: number): boolean {
  return ownPercent > Math.max(BUSY_UTILIZATION, peerPercent + BUSY_UTILIZATION_GAP);
}

export function hasRoomForEjection(
  ownPercent: number,
  peerPercent: number,
  nodeCount: number,
): boolean {
  const movedPercent = MARGINAL_COST_RATIO * Math.min(ownPercent, peerPercent);
  return movedPercent <= (MAX_PEER_UTILIZATION - peerPercent) * (nodeCount - 1);
}

export function computeMaxEjectedCount(nodeCount: number): number {
  return Math.floor((nodeCount + 1) / 3);
}

export function computeEjectionMs(earlierCount: number): number {
  return FIRST_EJECTION_MS << Math.min(earlierCount, MAX_DOUBLING_COUNT);
}

/** An ejected node keeps its score, so that its first miss ejects it again, for longer. */
export class EjectionState {
  readonly #detector = new OutlierDetector();
  #intervalStartMs = performance.now();
  #intervalCounts = ZERO_COUNTS;
  /** The client's counts for all nodes at `#intervalStartMs`. */
  #startTotals = ZERO_COUNTS;
  /** The ejections since the score was last 0. */
  #ejectionCount = 0;
  #ejectionEndMs = -Infinity;

  shouldSamplePeer(): boolean {
    return this.#detector.needsPeerLookups() && Math.random() < PEER_SAMPLE_SHARE;
  }

  isEjected(): boolean {
    return performance.now() < this.#ejectionEndMs;
  }

  /**
   * Returns whether `outcome` ends an interval after which the node is an outlier. `totals` includes
   * `outcome`.
   */
  addOutcome(outcome: OutcomeCounts, totals: OutcomeCounts): boolean {
    const [nowMs, ownCounts] = [performance.now(), addCounts(this.#intervalCounts, outcome)];
    this.#intervalCounts = ownCounts;
    if (nowMs < this.#intervalStartMs + INTERVAL_MS) return false;
    const peerCounts = subtractCounts(subtractCounts(totals, this.#startTotals), ownCounts);
    this.#detector.recordInterval(ownCounts, peerCounts);
    [this.#intervalStartMs, this.#startTotals, this.#intervalCounts] = [nowMs, totals, ZERO_COUNTS];
    if (this.#detector.score === 0) this.#ejectionCount = 0;
    return this.#detector.isOutlier();
  }

  /** Returns the duration of the ejection, in milliseconds. */
  beginEjection(): number {
    const durationMs = computeEjectionMs(this.#ejectionCount++);
    this.#ejectionEndMs = performance.now() + durationMs;
    return durationMs;
  }
}
