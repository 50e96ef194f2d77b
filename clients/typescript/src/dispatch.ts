/** The state that all requests of one client share: topology, mean latency and the retry budget. */

import { setTimeout as sleep } from "node:timers/promises";

import { AttemptGroup } from "./attempts.js";
import { RetryBudget } from "./budget.js";
import type { Node } from "./node.js";
import {
  addCounts,
  computeMaxEjectedCount,
  hasRoomForEjection,
  isBusierThanPeers,
  LATE_DELAY_RATIO,
  ZERO_COUNTS,
} from "./outliers.js";
import { MIN_TRACKED_BODY_BYTES } from "./progress.js";
import { Router, type Topology } from "./routing.js";
import type { Settings } from "./settings.js";
import {
  parseJson,
  type Request,
  type Response,
  Transport,
  TIMEOUT_MARGIN_MS,
} from "./transport.js";

const TOPOLOGY_REFRESH_MS = 3_000;
// crates/lakeseek-client/src/dispatch.rs explains these constants.
const RESTART_PERIOD_MS = 10_000;
const RESTART_REFRESH_MS = 300;
const ANSWERS_PER_KEEPALIVE = 50;

export class Dispatcher {
  readonly router: Router;
  readonly budget = new RetryBudget();
  readonly #transport: Transport;
  #nextRefreshTimeMs = 0;
  #restartPeriodEndMs = 0;
  #topologyTag?: string;
  meanLatencyMs = 0;
  /** Since the last refresh. */
  #answerCount = 0;
  /** Of the routed lookups to all nodes. */
  #outcomeCounts = ZERO_COUNTS;
  #isClosed = false;

  constructor(readonly settings: Settings) {
    this.#transport = new Transport(settings);
    this.router = new Router(settings, this.#transport);
  }

  /** Returns the first successful response from any node. */
  sendRequest(request: Request, preferredNodes: Node[] = []): Promise<Response> {
    if (this.settings.routing && performance.now() >= this.#nextRefreshTimeMs) {
      const isRestarting = performance.now() < this.#restartPeriodEndMs;
      const delayMs = isRestarting ? RESTART_REFRESH_MS : TOPOLOGY_REFRESH_MS;
      this.#nextRefreshTimeMs = performance.now() + delayMs;
      void this.#refreshTopology();
    }
    return new AttemptGroup(this, request, preferredNodes).waitForResponse();
  }

  /** Returns a complete response of any status. */
  async runAttempt(
    node: Node,
    request: Request,
    sendTimeMs: number,
    signal: AbortSignal,
    isComparable: boolean,
  ): Promise<Response> {
    if (this.#isClosed) throw new Error("the client is closed");
    const delayMs = sendTimeMs - performance.now();
    if (delayMs > 0) await sleep(Math.ceil(delayMs), undefined, { signal });
    const lateTimeMs = performance.now() + LATE_DELAY_RATIO * this.settings.minHedgeDelayMs;
    const timeoutTimeMs = performance.now() + request.timeoutMs - TIMEOUT_MARGIN_MS;
    const response = await node.sendRequest(request, signal).catch((error: unknown) => {
      const isMiss = !signal.aborted || performance.now() > lateTimeMs;
      if (isComparable && isMiss) this.#recordOutcome(node, true);
      throw error;
    });
    const hasEarlyTimeout = timeoutTimeMs <= performance.now() && performance.now() < lateTimeMs;
    if (isComparable && !isExcluded(response, hasEarlyTimeout)) {
      this.#recordOutcome(node, response.status !== 200 || performance.now() > lateTimeMs);
    }
    if (response.status !== 200) return response;
    this.meanLatencyMs += (performance.now() - sendTimeMs - this.meanLatencyMs) / 16;
    this.#answerCount += 1;
    this.budget.recordAnswer();
    return response;
  }

  /** Counts a lookup, and ejects `node` if it is an outlier then. */
  #recordOutcome(node: Node, isMiss: boolean): void {
    if (node.ejection.isEjected()) return;
    const outcome = [1, Number(isMiss)] as const;
    this.#outcomeCounts = addCounts(this.#outcomeCounts, outcome);
    if (!node.ejection.addOutcome(outcome, this.#outcomeCounts)) return;
    if (wouldEjectionHelp(node, this.router.servingNodes)) {
      node.beginSlowStart(node.ejection.beginEjection());
    }
  }

  getHedgeDelayMs(): number {
    const adaptiveDelayMs = Math.min(1.5 * this.meanLatencyMs, this.settings.timeoutMs / 10);
    return Math.max(adaptiveDelayMs, this.settings.minHedgeDelayMs);
  }

  close(): Promise<void> {
    this.#isClosed = true;
    return this.#transport.close();
  }

  async #refreshTopology(): Promise<void> {
    const idleNodes = this.router.servingNodes.filter((node) => node.needsKeepalive());
    const keepaliveCount = 1 + Math.floor(this.#answerCount / ANSWERS_PER_KEEPALIVE);
    for (const node of idleNodes.slice(0, keepaliveCount)) void node.checkHealth();
    this.#answerCount = 0;
    try {
      const request = {
        path: "/v1/topology",
        timeoutMs: TOPOLOGY_REFRESH_MS,
        knownTag: this.#topologyTag,
      };
      // The configured URLs define the cluster.
      const response = await this.sendRequest(request, this.router.listSeedNodes());
      if (response.status !== 200) return;
      const nodeCount = this.router.servingNodes.length;
      this.router.applyTopology(parseJson<Topology>(response));
      this.#topologyTag = response.headers.etag?.toString();
      if (this.router.servingNodes.length < nodeCount) {
        this.#restartPeriodEndMs = performance.now() + RESTART_PERIOD_MS;
        this.#nextRefreshTimeMs = performance.now() + RESTART_REFRESH_MS;
      }
    } catch {
      // The previous topology stays in use.
    }
  }
}

/** Misses that come from load would only move with the lookups. */
function wouldEjectionHelp(node: Node, nodes: Node[]): boolean {
  const usedNodes = nodes.filter((other) => !other.ejection.isEjected() && !other.isWithdrawn);
  const peers = usedNodes.filter((other) => other.isLocal === node.isLocal && other !== node);
  const peerPercent =
    peers.reduce((sum, peer) => sum + peer.utilizationPercent, 0) / Math.max(peers.length, 1);
  return (
    nodes.length - usedNodes.length < computeMaxEjectedCount(nodes.length) &&
    !isBusierThanPeers(node.utilizationPercent, peerPercent) &&
    hasRoomForEjection(node.utilizationPercent, peerPercent, usedNodes.length)
  );
}

/** A cached or large answer, or the caller's error, says little about the node. */
function isExcluded({ status, headers, body }: Response, hasEarlyTimeout: boolean): boolean {
  const isCallerError = status >= 400 && (status < 500 || hasEarlyTimeout);
  return (
    isCallerError || headers["lakeseek-cache"] === "hit" || body.length >= MIN_TRACKED_BODY_BYTES
  );
}
