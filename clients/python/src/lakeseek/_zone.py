"""What the client has observed about a zone. crates/lakeseek-client/src/zone.rs explains it."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from ._results import NodeInfo


@dataclass(slots=True)
class Zone:
    # Whether the client is in this zone.
    is_local: bool
    is_silent: bool = False
    response_count: int = 0


def build_zones(
    nodes: Sequence[NodeInfo], own_name: str | None, known_zones: Mapping[str, Zone]
) -> dict[str, Zone]:
    """Return the zones of the serving `nodes`, if there are several."""
    names = {node["zone"] for node in nodes if node["roles"]["serve"]}
    if len(names) < 2:
        return {}
    return {name: known_zones.get(name) or Zone(name == own_name) for name in names}
