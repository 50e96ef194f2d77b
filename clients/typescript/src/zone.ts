/** What the client has observed about a zone. crates/lakeseek-client/src/zone.rs explains it. */

import type { NodeInfo } from "./types.js";

export interface Zone {
  /** Whether the client is in this zone. */
  readonly isLocal: boolean;
  isSilent: boolean;
  responseCount: number;
}

/** Returns the zones of the serving `nodes`, if there are several. */
export function buildZones(
  nodes: NodeInfo[],
  ownName: string | undefined,
  knownZones: Map<string, Zone>,
): Map<string, Zone> {
  const names = new Set(nodes.filter(({ roles }) => roles.serve).map(({ zone }) => zone));
  const findZone = (name: string) =>
    knownZones.get(name) ?? { isLocal: name === ownName, isSilent: false, responseCount: 0 };
  return new Map(names.size < 2 ? [] : [...names].map((name) => [name, findZone(name)]));
}
