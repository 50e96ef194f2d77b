/**
 * Chooses the nodes for a key. Any node answers any key, so routing affects speed only.
 *
 * Each key has one sequence of nodes: its shard's replicas, then the nodes that follow the shard's
 * first replica in the topology. A cold key goes to the first, whose cache then holds it. A hot key
 * goes to a prefix whose length grows with the key's share of the lookups.
 *
 * A client that knows its zone applies this to the nodes of that zone, and separately to the others,
 * which get a lookup only if its node in the zone is unavailable, avoided or busy.
 *
 * Each key also has a substitute: a replica of another range, which probes remotely.
 */

import { randomInt } from "node:crypto";

import {
  type Candidate,
  CROSS_ZONE_WEIGHT,
  IDLE_UTILIZATION,
  REPLICA_WEIGHT,
  selectCandidate,
  shouldSkipNode,
  SUBSTITUTE_WEIGHT,
} from "./balancing.js";
import { hashKey, type KeyText, type KeyType } from "./keys.js";
import { Node } from "./node.js";
import type { Settings } from "./settings.js";
import type { Transport } from "./transport.js";
import type { NodeInfo } from "./types.js";
import { buildZones, type Zone } from "./zone.js";

// crates/lakeseek-client/src/routing.rs explains these constants.
const KEY_COUNTER_COUNT = 8192;
const FREQUENCY_WINDOW = 2 * KEY_COUNTER_COUNT;
const MIN_HOT_COUNT = 16;
const SPREAD_FACTOR = 2;
const MIN_SUBSTITUTION_NODE_COUNT = 5;
const SUBSTITUTE_STEP = 40_503;
const SAMPLE_SIZE = 8;

export interface Topology {
  nodes: NodeInfo[];
  indexes: Record<string, { key_type: KeyType; key_types?: KeyType[]; replicas: number[][] }>;
}

/** What the topology and the recent lookups say about one key. */
interface KeyRoute {
  /** The positions in the topology of its shard's replicas. */
  positions: number[];
  /** Selects the first replica. */
  rotation: number;
  /** The share of the nodes over which the key is spread. */
  nodeShare: number;
}

export class Router {
  servingNodes: Node[] = [];
  readonly #seeds: Node[];
  /** In the topology's order; undefined for a node that must not get lookups. */
  #topologyNodes: (Node | undefined)[] = [];
  /** The serving nodes in the client's zone, if there are other zones. */
  #localNodes: Node[] = [];
  #zones = new Map<string, Zone>();
  /** The last nodes that left the topology. A node that is cut off lists only itself. */
  #formerNodes: Node[] = [];
  #indexes = new Map<string, Topology["indexes"][string]>();
  #keyCounts = new Uint32Array(KEY_COUNTER_COUNT);
  #lookupCount = 0;

  constructor(
    private readonly settings: Settings,
    private readonly transport: Transport,
  ) {
    this.#seeds = settings.urls.map((url) => new Node(url, undefined, transport));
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
    this.#zones = buildZones(topology.nodes, this.settings.zone, this.#zones);
    for (const [position, { zone }] of topology.nodes.entries()) {
      const node = this.#topologyNodes[position];
      if (node) node.zone = this.#zones.get(zone);
    }
    this.#localNodes = this.servingNodes.filter((node) => node.isLocal);
    const listedUrls = new Set([...this.servingNodes, ...this.#seeds].map(({ url }) => url));
    this.#formerNodes = previousNodes
      .filter(({ url }) => !listedUrls.has(url))
      .slice(0, SAMPLE_SIZE);
    this.#indexes = new Map(Object.entries(topology.indexes));
    this.#sampleAvailableNodes();
  }

  /** Returns the nodes that should get `key`, best first. */
  listPreferredNodes(index: string, key: KeyText): Node[] {
    const routing = this.#indexes.get(index);
    const keyHash = routing && hashKey(routing.key_types ?? [routing.key_type], key);
    if (!routing || keyHash === undefined) return [];
    const shardCount = routing.replicas.length;
    const route = {
      positions: routing.replicas[keyHash % shardCount] ?? [],
      rotation: Math.floor(keyHash / shardCount),
      nodeShare: this.#recordLookup(keyHash),
    };
    const [[localNode, ...otherLocalNodes], localFallback] = this.#listCandidates(route, true);
    const [otherNodes, fallback = localFallback] = this.#listCandidates(route, false);
    const ownNodes = localNode ? [localNode, ...otherNodes, ...otherLocalNodes] : otherNodes;
    const firstNode = selectCandidate(this.#listFirstCandidates(routing.replicas, route, ownNodes));
    const nodes = firstNode ? [...new Set([firstNode, ...ownNodes])] : ownNodes;
    // The second attempt leaves the zone, which may have failed as a whole.
    const position = nodes.findIndex((node) => !node.isLocal);
    if (position > 1) nodes.splice(1, 0, ...nodes.splice(position, 1));
    // A shard has one fallback node, so that no other loads it from the index store.
    return fallback ? [...nodes, fallback] : nodes;
  }

  /** Returns those of `ownNodes` that are not avoided, and the key's substitute. */
  #listFirstCandidates(ranges: number[][], route: KeyRoute, ownNodes: Node[]): Candidate[] {
    const isLocal = route.positions.some((it) => this.#getNodes(it, true)[0]?.isZoneResponsive);
    const candidates = ownNodes
      .filter((node) => !node.shouldBeAvoided())
      .map((node): Candidate => [
        node,
        node.isLocal === isLocal ? REPLICA_WEIGHT : CROSS_ZONE_WEIGHT,
      ]);
    const firstNode = candidates[0]?.[0];
    const hasReplica = firstNode?.isLocal === isLocal;
    if (ownNodes.length === 0 || (hasReplica && firstNode.utilizationPercent <= IDLE_UTILIZATION)) {
      return candidates;
    }
    const isZoneLarge = isLocal && this.#localNodes.length >= MIN_SUBSTITUTION_NODE_COUNT;
    for (let step = 0; step < SAMPLE_SIZE; step++) {
      const positions = ranges[(route.rotation + step * SUBSTITUTE_STEP) % ranges.length] ?? [];
      const [node] = rotateArray(positions, route.rotation + step).flatMap((position) =>
        this.#getNodes(position, isLocal),
      );
      if (node?.isAvailable && !ownNodes.includes(node) && !node.shouldBeAvoided()) {
        const index = isZoneLarge && !hasReplica ? 0 : candidates.length;
        return candidates.toSpliced(index, 0, [node, SUBSTITUTE_WEIGHT]);
      }
    }
    return candidates;
  }

  #getNodes(position: number, isLocal: boolean): Node[] {
    const node = this.#topologyNodes[position];
    return node?.isLocal === isLocal ? [node] : [];
  }

  /**
   * Returns the key's available nodes inside or outside the client's zone, and the node
   * that follows them in the key's sequence.
   */
  #listCandidates({ positions, rotation, nodeShare }: KeyRoute, isLocal: boolean): [Node[], Node?] {
    const getNodes = (position: number) => this.#getNodes(position, isLocal);
    const sequence = rotateArray(positions.flatMap(getNodes), rotation);
    if (positions[0] === undefined || sequence.length === 0) return [[]];
    const localCount = this.#localNodes.length;
    const nodeCount = isLocal ? localCount : this.servingNodes.length - localCount;
    const spread = Math.max(Math.ceil(nodeShare * nodeCount), 1);
    const width = Math.max(spread, sequence.length);
    for (let step = 1; step < this.#topologyNodes.length && sequence.length <= width; step++) {
      const position = (positions[0] + step) % this.#topologyNodes.length;
      if (!positions.includes(position)) sequence.push(...getNodes(position));
    }
    const nodes = rotateArray(sequence.slice(0, width), randomInt(spread))
      .slice(0, positions.length)
      .filter((node) => node.checkAvailability());
    return [divertFromBacklog(nodes), sequence[width]];
  }

  /** Selects the usable node with the fewest attempts. A configured URL is always usable. */
  selectNode(preferredNodes: Node[], triedNodes: Node[]): Node {
    const preferred = preferredNodes.find((n) => !triedNodes.includes(n) && n.checkAvailability());
    if (preferred) return preferred;
    const localNode = sampleNodes(triedNodes.length === 0 ? this.#localNodes : []).find(
      (n) => n.checkAvailability() && !n.shouldBeAvoided() && !shouldSkipNode(n),
    );
    if (localNode) return localNode;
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
    return sampleNodes(this.servingNodes).filter((node) => node.checkAvailability());
  }

  /** Counts a lookup, and returns over which share of the nodes to spread its key. */
  #recordLookup(keyHash: number): number {
    if (this.#lookupCount >= FREQUENCY_WINDOW) {
      this.#lookupCount >>= 1;
      this.#keyCounts = this.#keyCounts.map((count) => count >> 1);
    }
    const keyCount = (this.#keyCounts[keyHash % KEY_COUNTER_COUNT] ?? 0) + 1;
    this.#keyCounts[keyHash % KEY_COUNTER_COUNT] = keyCount;
    this.#lookupCount += 1;
    if (keyCount <= MIN_HOT_COUNT) return 0;
    return Math.min((SPREAD_FACTOR * keyCount) / this.#lookupCount, 1);
  }
}

/** Leaves the first node while it has over a quarter more requests in flight than another. */
function divertFromBacklog(nodes: Node[]): Node[] {
  const counts = nodes.map((node) => node.inFlightCount);
  const index = counts.indexOf(Math.min(...counts));
  const [first, other] = [nodes[0], nodes[index]];
  if (!first || !other || first.inFlightCount <= other.inFlightCount * 1.25 + 2) return nodes;
  return nodes.with(0, other).with(index, first);
}

function sampleNodes(nodes: Node[]): Node[] {
  return rotateArray(nodes).slice(0, SAMPLE_SIZE);
}

function rotateArray<Element>(elements: Element[], offset = randomInt(2 ** 32)): Element[] {
  const start = offset % (elements.length || 1);
  return [...elements.slice(start), ...elements.slice(0, start)];
}
