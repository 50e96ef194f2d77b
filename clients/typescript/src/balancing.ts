/** Moves lookups from a key's first node to one with more spare capacity. */

import type { Node } from "./node.js";

// crates/lakeseek-client/src/balancing.rs explains these constants.
export const REPLICA_WEIGHT = 1;
export const SUBSTITUTE_WEIGHT = 0.95;
export const CROSS_ZONE_WEIGHT = 0.8;
export const IDLE_UTILIZATION = 45;
const FULL_UTILIZATION = 115;
const TOLERATED_SPARE_RATIO = 0.9;
const DIVERSION_GAIN = 1.5;
const MAX_DIVERTED_SHARE = 0.8;

export type Candidate = [node: Node, weight: number];

/** Returns the share of its lookups that a node gives to one of `weightRatio` times its weight. */
export function computeDivertedShare(
  ownPercent: number,
  otherPercent: number,
  weightRatio: number,
): number {
  const otherSpare =
    weightRatio < 1
      ? weightRatio * (FULL_UTILIZATION - Math.max(otherPercent, IDLE_UTILIZATION))
      : FULL_UTILIZATION - otherPercent;
  const share =
    DIVERSION_GAIN * (TOLERATED_SPARE_RATIO - (FULL_UTILIZATION - ownPercent) / otherSpare);
  return Math.max(share, 0);
}

/** Returns the first node, or for a share of the calls the one to which it gives most. */
export function selectCandidate([first, ...others]: Candidate[]): Node | undefined {
  if (!first) return undefined;
  const [firstNode, firstWeight] = first;
  let [bestNode, bestShare] = [firstNode, 0];
  for (const [node, weight] of others) {
    const share = computeDivertedShare(
      firstNode.utilizationPercent,
      node.utilizationPercent,
      weight / firstWeight,
    );
    if (share > bestShare) [bestNode, bestShare] = [node, share];
  }
  return Math.random() < Math.min(bestShare, MAX_DIVERTED_SHARE) ? bestNode : firstNode;
}

/** Returns whether a lookup that any node can answer should look for another than `node`. */
export function shouldSkipNode(node: Node): boolean {
  const share = computeDivertedShare(node.utilizationPercent, 0, CROSS_ZONE_WEIGHT);
  return Math.random() < Math.min(share, MAX_DIVERTED_SHARE);
}
