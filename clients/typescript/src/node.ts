/** One URL, and what the client has observed about it. */

import { UnavailableError } from "./errors.js";
import { EjectionState } from "./outliers.js";
import { HEALTH_PATH, type Request, type Response, type Transport } from "./transport.js";
import { SendWindow } from "./window.js";
import type { Zone } from "./zone.js";

/** The timeout of a health check, and the least interval after one that failed. */
const HEALTH_CHECK_MS = 1_000;
/** A node that joins or returns has to load the versions that it missed, and to open connections. */
const SLOW_START_MS = 2_000;
/** The least interval between the health checks that wait for the end of a `lakeseek-node-state`. */
const STATE_CHECK_MS = 250;
/** Above this utilization, the duplicate of a slow lookup would make others slow. */
const MAX_HEDGE_UTILIZATION = 75;
/** A connection that has been idle for this long gets a health check, before it would be closed. */
const KEEPALIVE_MS = 30_000;
/** After this long without a response, another process may have a discovered node's address. */
const IDENTITY_LIFETIME_MS = 5_000;
const HEALTH_REQUEST = { path: HEALTH_PATH, timeoutMs: HEALTH_CHECK_MS };

/** The responses so far from a node, and from its zone. */
export type ResponseCounts = [nodeCount: number, zoneCount?: number];

export class Node {
  /** Undefined unless the serving nodes are in several zones. */
  zone?: Zone;
  readonly ejection = new EjectionState();
  /** Whether the last response had `lakeseek-node-state`. */
  isWithdrawn = false;
  inFlightCount = 0;
  utilizationPercent = 0;
  #isResponsive: boolean;
  #responseCount = 0;
  #nextCheckTimeMs = 0;
  #lastResponseTimeMs = -Infinity;
  #slowStartTimeMs = -Infinity;
  #identityCheck?: Promise<Response>;
  readonly #window = new SendWindow();

  /** `expectedId` is undefined for a configured URL, which may be a load balancer. */
  constructor(
    readonly url: string,
    readonly expectedId: number | undefined,
    private readonly transport: Transport,
  ) {
    // A discovered address may belong to another cluster.
    this.#isResponsive = expectedId === undefined;
  }

  /** Returns a complete response of any status. */
  async sendRequest(request: Request, signal: AbortSignal): Promise<Response> {
    this.inFlightCount += 1;
    try {
      const isIdle = performance.now() - this.#lastResponseTimeMs > IDENTITY_LIFETIME_MS;
      if (isIdle && this.expectedId !== undefined && request !== HEALTH_REQUEST) {
        // One check serves all waiting requests, because health checks have no connection limit.
        const checkSignal = AbortSignal.timeout(request.timeoutMs);
        this.#identityCheck ??= this.#sendToExpectedNode(HEALTH_REQUEST, checkSignal).finally(
          () => {
            this.#identityCheck = undefined;
          },
        );
        await this.#identityCheck;
      }
      const response = await this.#sendToExpectedNode(request, signal);
      this.#responseCount += 1;
      if (this.zone) {
        this.zone.responseCount += 1;
        this.zone.isSilent = false;
      }
      if (this.isWithdrawn) this.beginSlowStart();
      this.isWithdrawn = response.headers["lakeseek-node-state"] !== undefined;
      const nodeId = String(response.headers["lakeseek-node-id"]);
      if (response.status === 200) {
        this.#isResponsive = true;
        this.#window.recordAnswer(nodeId);
      } else if ((response.headers["lakeseek-shedding"] ?? "store") !== "store") {
        this.#window.recordRefusal(nodeId, this.inFlightCount);
      }
      const utilizationPercent = Number(response.headers["lakeseek-utilization"]);
      if (utilizationPercent >= 0) this.utilizationPercent = Math.min(utilizationPercent, 100);
      return response;
    } catch (error) {
      if (error instanceof UnavailableError && !signal.aborted) this.#isResponsive = false;
      throw error;
    } finally {
      this.inFlightCount -= 1;
    }
  }

  /** Fails if another node answers. Nodes of release 0.2 name themselves only in /health. */
  async #sendToExpectedNode(request: Request, signal: AbortSignal): Promise<Response> {
    const response = await this.transport.sendRequest(this.url, request, signal);
    const nodeId = response.headers["lakeseek-node-id"];
    const needsId = nodeId !== undefined || request === HEALTH_REQUEST;
    if (this.expectedId !== undefined && needsId && nodeId !== String(this.expectedId)) {
      throw new UnavailableError(`${this.url} does not lead to node ${this.expectedId}`);
    }
    this.#lastResponseTimeMs = performance.now();
    return response;
  }

  /** Returns whether the node has shed a request of this client in the last second. */
  isShedding(): boolean {
    return this.#window.getSize() < Infinity;
  }

  isWindowFull(): boolean {
    return this.inFlightCount >= this.#window.getSize();
  }

  /** The node gets no lookups for `delayMs`, and then its share gradually. */
  beginSlowStart(delayMs = 0): void {
    this.#slowStartTimeMs = Math.max(this.#slowStartTimeMs, performance.now() + delayMs);
  }

  /**
   * Returns whether a lookup should go elsewhere. In a slow start, the share of lookups
   * for which it is false grows with the time.
   */
  shouldBeAvoided(): boolean {
    if (this.isWithdrawn) {
      void this.checkHealth();
      return true;
    }
    const share = (performance.now() - this.#slowStartTimeMs) / SLOW_START_MS;
    return Math.random() > share || this.isWindowFull() || this.ejection.shouldSamplePeer();
  }

  needsKeepalive(): boolean {
    return this.isAvailable && performance.now() - this.#lastResponseTimeMs > KEEPALIVE_MS;
  }

  /** Returns whether a duplicate of a slow lookup would find spare capacity. */
  hasRoom(): boolean {
    return this.utilizationPercent <= MAX_HEDGE_UTILIZATION;
  }

  /** Whether the node is in the client's zone. */
  get isLocal(): boolean {
    return this.zone?.isLocal === true;
  }

  get isZoneResponsive(): boolean {
    return !this.zone?.isSilent;
  }

  get isAvailable(): boolean {
    return this.#isResponsive && this.isZoneResponsive;
  }

  countResponses(): ResponseCounts {
    return [this.#responseCount, this.zone?.responseCount];
  }

  /** Makes the node unavailable if it has sent nothing since then, and likewise its zone. */
  detectSilence([nodeCount, zoneCount]: ResponseCounts): void {
    if (this.#responseCount !== nodeCount) return;
    this.#isResponsive = false;
    if (this.zone && this.zone.responseCount === zoneCount) this.zone.isSilent = true;
  }

  /** Returns `isAvailable`, and starts a health check if that is false. */
  checkAvailability(): boolean {
    if (!this.isAvailable) void this.checkHealth();
    return this.isAvailable;
  }

  /** Does nothing while a check is in progress, or soon after a failed one. */
  async checkHealth(): Promise<void> {
    if (performance.now() < this.#nextCheckTimeMs) return;
    this.#nextCheckTimeMs = performance.now() + HEALTH_CHECK_MS;
    const [signal, responseCount] = [AbortSignal.timeout(HEALTH_CHECK_MS), this.#responseCount];
    const response = await this.sendRequest(HEALTH_REQUEST, signal).catch(() => undefined);
    // A node that has answered others meanwhile is only slow, or this process is.
    const isOnlySlow = signal.aborted && this.#responseCount !== responseCount;
    this.#isResponsive = response ? response.status < 500 : isOnlySlow;
    if (this.#isResponsive) {
      this.#nextCheckTimeMs = this.isWithdrawn ? performance.now() + STATE_CHECK_MS : 0;
    } else {
      this.beginSlowStart();
    }
  }
}
