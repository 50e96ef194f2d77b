"""The configuration file of a node."""

import argparse

from .hosts import Host

SCENARIO_INDEX_SETTINGS = {
    "one-read": "covering_rows_percent = 2",
    "unsorted": 'included_columns = ["track_id", "artist_id", "ms_played"]',
}
TLS_SETTINGS = """\
[tls]
certificate_file = "tls.crt"
private_key_file = "tls.key"
[[auth.jwt]]
issuer = "lakeseek-bench"
audience = "lakeseek"
jwks_file = "jwks.json"
indexes = ["history"]
all_keys = true
monitor = true"""


def format_node_settings(
    options: argparse.Namespace, host: Host, endpoint: str, primary_url: str
) -> str:
    scenario = options.workload[0]
    key_column = "track_id" if scenario == "second-key" else "listener_id"
    config = [
        'index_store = "s3://ravel-index/prod"',
        f'cache_size = "{options.cache_size}"',
        *options.setting,
        f'[storage]\nendpoint = "{endpoint}"\nregion = "us-east-1"',
        f'access_key_id = "{host.name}"\nsecret_access_key = "placeholder"',
        f'[catalogs.lake]\ntype = "rest"\nuri = "{primary_url}/_catalog"',
        '[[indexes]]\nname = "history"\ncatalog = "lake"\ntable = "ravel.history"',
        f'key_column = "{key_column}"\norder_column = "played_at"',
        *(options.index_setting or [SCENARIO_INDEX_SETTINGS.get(scenario, "")]),
        TLS_SETTINGS if options.credentials else "",
    ]
    return "\n".join(config)
