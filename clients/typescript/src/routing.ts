/**
 * Chooses the nodes for a key. Any node answers any key, so routing affects speed only.
 *
 * Each key has one sequence of nodes: its shard's replicas, then the nodes that follow the shard's
 * first replica in the topology. A cold key goes to the first, whose cache then holds it. A hot key
 * goes to a prefix whose length grows with the key's share of the lookups.
 */

import { randomInt } from "node:crypto";

import { hashKey, type KeyType } from "./keys.js";
import { Node } from "./node.js";
import type { Transport } from "./transport.js";
import type { NodeInfo } from "./types.js";

// crates/lakeseek-client/src/routing.rs explains these constants.
const KEY_COUNTER_COUNT = 8192;
const FREQUENCY_WINDOW = 2 * KEY_COUNTER_COUNT;
const MIN_HOT_COUNT = 16;
const SPREAD_FACTOR = 2;
const TOLERATED_UTILIZATION_GAP = 2;
const DIVERTED_SHARE_PER_POINT = 0.08;
const MAX_DIVERTED_SHARE = 0.8;
const SAMPLE_SIZE = 8;

export interface Topology {
  nodes: NodeInfo[];
  indexes: Record<string, { key_type: KeyType; replicas: number[][] }>;
}

export class Router {
  servingNodes: Node[] = [];
  readonly #seeds: Node[];
  /** In the topology's order; undefined for a node that must not get lookups. */
  #topologyNodes: (Node | undefined)[] = [];
  /** The last nodes that left the topology. A node that is cut off lists only itself. */
  #formerNodes: Node[] = [];
  #indexes = new Map<string, Topology["indexes"][string]>();
  #keyCounts = new Uint32Array(KEY_COUNTER_COUNT);
  #lookupCount = 0;

  constructor(
    urls: string[],
    private readonly transport: Transport,
  ) {
    this.#seeds = urls.map((url) => new Node(url, undefined, transport));
  }

  applyTopology(topology: Topology): void {
    const knownNodes = new Map([...this.servingNodes, ...this.#seeds].map((n) => [n.url, n]));
    // Behind a proxy that terminates TLS, nodes advertise plaintext URLs, which get no token.
    const scheme = this.#seeds.some(({ url }) => url.startsWith("https:")) ? "https:" : "http:";
    this.#topologyNodes = topology.nodes.map(({ id, url: advertisedUrl, roles }) => {
      const url = advertisedUrl.replace(/\/$/, "");
      if (!roles.serve || !url.startsWith(scheme)) return undefined;
      const known = knownNodes.get(url);
      if (known && (known.expectedId ?? id) === id) return known;
      const node = new Node(url, id, this.transport);
      if (this.servingNodes.length > 0) node.beginSlowStart();
      return node;
    });
    const previousNodes = [...this.servingNodes, ...this.#formerNodes];
    this.servingNodes = this.#topologyNodes.filter((node) => node !== undefined);
    const listedUrls = new Set([...this.servingNodes, ...this.#seeds].map(({ url }) => url));
    this.#formerNodes = previousNodes
      .filter(({ url }) => !listedUrls.has(url))
      .slice(0, SAMPLE_SIZE);
    this.#indexes = new Map(Object.entries(topology.indexes));
    this.#sampleAvailableNodes();
  }

  /** Returns the nodes that should get `key`, best first. */
  listPreferredNodes(index: string, key: string): Node[] {
    const routing = this.#indexes.get(index);
    const keyHash = routing && hashKey(routing.key_type, key);
    if (!routing || keyHash === undefined) return [];
    const shardCount = routing.replicas.length;
    const replicas = routing.replicas[keyHash % shardCount] ?? [];
    if (replicas[0] === undefined) return [];
    const spread = this.#recordLookup(keyHash);
    const width = Math.max(spread, replicas.length);

    const positions = rotateArray(replicas, Math.floor(keyHash / shardCount));
    const sequence = positions.flatMap((position) => this.#topologyNodes[position] ?? []);
    for (let step = 1; step < this.#topologyNodes.length && sequence.length <= width; step++) {
      const position = (replicas[0] + step) % this.#topologyNodes.length;
      const node = this.#topologyNodes[position];
      if (node && !replicas.includes(position)) sequence.push(node);
    }
    const nodes = rotateArray(sequence.slice(0, width), randomInt(spread))
      .slice(0, replicas.length)
      .filter((node) => node.checkAvailability());
    const avoidedNodes = new Set(nodes.filter((node) => node.shouldBeAvoided()));
    const orderedNodes = divertFromBacklog(divertFromBusyNode(nodes)).sort(
      (left, right) => Number(avoidedNodes.has(left)) - Number(avoidedNodes.has(right)),
    );
    // A shard has one fallback node, so that no other loads it from the index store.
    return [...orderedNodes, ...sequence.slice(width)];
  }

  /** Selects the usable node with the fewest attempts. A configured URL is always usable. */
  selectNode(preferredNodes: Node[], triedNodes: Node[]): Node {
    const preferred = preferredNodes.find((n) => !triedNodes.includes(n) && n.checkAvailability());
    if (preferred) return preferred;
    const [others, seeds] = [this.#sampleAvailableNodes(), this.listSeedNodes()];
    if (triedNodes.length >= 2)
      others.push(...this.#formerNodes.filter((node) => node.checkAvailability()));
    // After several failures, the route to all advertised addresses may be down.
    const candidates = triedNodes.length < 2 ? [...others, ...seeds] : [...seeds, ...others];
    const getPenalty = (node: Node) =>
      triedNodes.filter((tried) => tried === node).length +
      Number(!node.checkAvailability() || node.isWindowFull());
    return candidates.reduce((best, node) => (getPenalty(node) < getPenalty(best) ? node : best));
  }

  /** Returns the nodes of the configured URLs, starting with a random one. */
  listSeedNodes(): Node[] {
    return rotateArray(this.#seeds);
  }

  #sampleAvailableNodes(): Node[] {
    const sample = rotateArray(this.servingNodes).slice(0, SAMPLE_SIZE);
    return sample.filter((node) => node.checkAvailability());
  }

  /** Counts a lookup, and returns over how many nodes to spread its key. */
  #recordLookup(keyHash: number): number {
    if (this.#lookupCount >= FREQUENCY_WINDOW) {
      this.#lookupCount >>= 1;
      this.#keyCounts = this.#keyCounts.map((count) => count >> 1);
    }
    const keyCount = (this.#keyCounts[keyHash % KEY_COUNTER_COUNT] ?? 0) + 1;
    this.#keyCounts[keyHash % KEY_COUNTER_COUNT] = keyCount;
    this.#lookupCount += 1;
    if (keyCount <= MIN_HOT_COUNT) return 1;
    const nodeShare = Math.min((SPREAD_FACTOR * keyCount) / this.#lookupCount, 1);
    return Math.ceil(nodeShare * this.servingNodes.length) || 1;
  }
}

/** Moves a share of the first node's lookups to the least busy node. */
function divertFromBusyNode(nodes: Node[]): Node[] {
  const percents = nodes.map((node) => node.utilizationPercent);
  const index = percents.indexOf(Math.min(...percents));
  const [first, leastBusy] = [nodes[0], nodes[index]];
  if (!first || !leastBusy) return nodes;
  const gap = first.utilizationPercent - leastBusy.utilizationPercent;
  const share = (gap - TOLERATED_UTILIZATION_GAP) * DIVERTED_SHARE_PER_POINT;
  const isDiverted = Math.random() < Math.min(share, MAX_DIVERTED_SHARE);
  return isDiverted ? nodes.with(0, leastBusy).with(index, first) : nodes;
}

/** Leaves the first node while it has over a quarter more requests in flight than another. */
function divertFromBacklog(nodes: Node[]): Node[] {
  const counts = nodes.map((node) => node.inFlightCount);
  const index = counts.indexOf(Math.min(...counts));
  const [first, other] = [nodes[0], nodes[index]];
  if (!first || !other || first.inFlightCount <= other.inFlightCount * 1.25 + 2) return nodes;
  return nodes.with(0, other).with(index, first);
}

function rotateArray<Element>(elements: Element[], offset = randomInt(2 ** 32)): Element[] {
  const start = offset % (elements.length || 1);
  return [...elements.slice(start), ...elements.slice(0, start)];
}
