/** One HTTP request to one node. */

import { Agent } from "undici";

import { ConnectionGate } from "./connections.js";
import { RefusedError, UnavailableError } from "./errors.js";
import type { BodyProgress } from "./progress.js";
import { maskCredentials, type Settings } from "./settings.js";

export const ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream";
export const JSON_CONTENT_TYPE = "application/json";
/** Needs no token, and gets none, because the server may not be the expected one. */
export const HEALTH_PATH = "/health";
/** Added to `timeoutMs`, so that the service's refusal arrives before the client gives up. */
export const TIMEOUT_MARGIN_MS = 250;

export interface Request {
  path: string;
  timeoutMs: number;
  body?: string;
  accept?: string;
  signal?: AbortSignal;
  keyEncoding?: string;
  /** The ETag of the answer that the client has. Status 304 confirms it. */
  knownTag?: string;
  progress?: BodyProgress;
}

export interface Response {
  nodeUrl: string;
  status: number;
  headers: Record<string, string | string[] | undefined>;
  body: Uint8Array;
}

export class Transport {
  readonly #agent: Agent;
  /** A health check that waited behind slow requests would make the node seem unresponsive. */
  readonly #healthAgent: Agent;
  /** By origin. */
  readonly #gates = new Map<string, ConnectionGate>();
  readonly #token: Settings["token"];

  constructor(settings: Settings) {
    this.#token = settings.token;
    // The caller enforces timeouts through the abort signal.
    const options = {
      connect: { ca: settings.ca },
      headersTimeout: 0,
      bodyTimeout: 0,
      keepAliveTimeout: 50_000,
    };
    this.#agent = new Agent({ ...options, connections: settings.maxConnectionsPerNode });
    this.#agent.on("connect", (url) => this.#getGate(url).addOpenConnections(1));
    this.#agent.on("disconnect", (url) => this.#getGate(url).addOpenConnections(-1));
    this.#healthAgent = new Agent(options);
  }

  /** Returns a complete response of any status. */
  async sendRequest(url: string, request: Request, signal: AbortSignal): Promise<Response> {
    const nodeUrl = maskCredentials(url);
    const headers: Record<string, string> = {
      accept: request.accept ?? JSON_CONTENT_TYPE,
      "content-type": JSON_CONTENT_TYPE,
    };
    if (this.#token && request.path !== HEALTH_PATH) {
      const token = typeof this.#token === "string" ? this.#token : await this.#token();
      headers.authorization = `Bearer ${token.trim()}`;
    }
    if (request.knownTag) headers["if-none-match"] = request.knownTag;
    if (request.keyEncoding) headers["lakeseek-key-encoding"] = request.keyEncoding;
    try {
      const { origin, pathname: path } = new URL(url + request.path);
      const { body } = request;
      const method = body ? "POST" : "GET";
      const exchange = async (agent: Agent, abortSignal: AbortSignal) => {
        const reply = await agent.request({
          origin,
          path,
          method,
          headers,
          body,
          signal: abortSignal,
        });
        const bytes = await (request.progress?.readBody(reply, signal) ?? reply.body.bytes());
        return { nodeUrl, status: reply.statusCode, headers: reply.headers, body: bytes };
      };
      if (request.path === HEALTH_PATH) return await exchange(this.#healthAgent, signal);
      const gate = this.#getGate(origin);
      return await gate.runExchange(signal, (drainSignal) => exchange(this.#agent, drainSignal));
    } catch (cause) {
      throw new UnavailableError(`cannot reach ${nodeUrl}: ${String(cause)}`, { cause });
    }
  }

  #getGate(url: URL | string): ConnectionGate {
    const origin = typeof url === "string" ? url : url.origin;
    const gate = this.#gates.get(origin) ?? new ConnectionGate();
    this.#gates.set(origin, gate);
    return gate;
  }

  async close(): Promise<void> {
    await Promise.all([this.#agent.destroy(), this.#healthAgent.destroy()]);
  }
}

export function parseJson<Body>({ body }: Response): Body {
  return JSON.parse(Buffer.from(body.buffer, body.byteOffset, body.length).toString()) as Body;
}

export function parseRefusal(response: Response): RefusedError {
  const { nodeUrl, status } = response;
  const retryAfterMs = parseRetryAfter(String(response.headers["retry-after"]));
  try {
    const { error } = parseJson<{ error: { code?: string; message: string } }>(response);
    if (error.code) return new RefusedError(status, error.code, error.message, retryAfterMs);
  } catch {
    // A proxy's error page.
  }
  return new RefusedError(status, "http_error", `${nodeUrl} answered ${status}`, retryAfterMs);
}

/** Accepts seconds or a date. */
function parseRetryAfter(text: string): number | undefined {
  if (/^\d+$/.test(text)) return Number(text) * 1_000;
  const delayMs = text.endsWith("GMT") ? Date.parse(text) - Date.now() : NaN;
  return Number.isNaN(delayMs) ? undefined : Math.max(delayMs, 0);
}
