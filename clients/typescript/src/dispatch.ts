/** The state that all requests of one client share: topology, mean latency and the retry budget. */

import { setTimeout as sleep } from "node:timers/promises";

import { AttemptGroup } from "./attempts.js";
import { RetryBudget } from "./budget.js";
import type { Node } from "./node.js";
import { Router, type Topology } from "./routing.js";
import type { Settings } from "./settings.js";
import { parseJson, parseRefusal, type Request, type Response, Transport } from "./transport.js";

const TOPOLOGY_REFRESH_MS = 3_000;

export class Dispatcher {
  readonly router: Router;
  readonly budget = new RetryBudget();
  readonly #transport: Transport;
  #nextRefreshTimeMs = 0;
  meanLatencyMs = 0;
  #isClosed = false;

  constructor(readonly settings: Settings) {
    this.#transport = new Transport(settings);
    this.router = new Router(settings.urls, this.#transport);
  }

  /** Returns the first successful response from any node. */
  sendRequest(request: Request, preferredNodes: Node[] = []): Promise<Response> {
    if (this.settings.routing && performance.now() >= this.#nextRefreshTimeMs) {
      this.#nextRefreshTimeMs = performance.now() + TOPOLOGY_REFRESH_MS;
      void this.#refreshTopology();
    }
    return new AttemptGroup(this, request, preferredNodes).waitForResponse();
  }

  async runAttempt(
    node: Node,
    request: Request,
    sendTimeMs: number,
    signal: AbortSignal,
  ): Promise<Response> {
    if (this.#isClosed) throw new Error("the client is closed");
    const delayMs = sendTimeMs - performance.now();
    if (delayMs > 0) await sleep(Math.ceil(delayMs), undefined, { signal });
    const response = await node.sendRequest(request, signal);
    if (response.status !== 200) throw parseRefusal(response);
    this.meanLatencyMs += (performance.now() - sendTimeMs - this.meanLatencyMs) / 16;
    this.budget.recordAnswer();
    return response;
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
    try {
      const request = { path: "/v1/topology", timeoutMs: TOPOLOGY_REFRESH_MS };
      // The configured URLs define the cluster.
      const response = await this.sendRequest(request, this.router.listSeedNodes());
      this.router.applyTopology(parseJson<Topology>(response));
    } catch {
      // The previous topology stays in use.
    }
  }
}
