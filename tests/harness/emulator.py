"""The S3 emulator and its control endpoint."""

import requests

from harness.processes import ServerProcess


class Emulator(ServerProcess):
    """Has the buckets `lake` and `index`."""

    def __init__(self, directory, profile="none", options=()):
        arguments = ["emulator", "--data-dir", directory / "s3", "--profile", profile]
        super().__init__([*arguments, *options], directory / "emulator.log")
        for bucket in ("lake", "index"):
            requests.put(f"{self.url}/{bucket}", timeout=30).raise_for_status()

    def send_control(self, method, resource, body=None):
        response = requests.request(
            method, f"{self.url}/_control/{resource}", json=body, timeout=30
        )
        response.raise_for_status()
        return response.json() if response.content else None

    def list_requested_urls(self, suffix: str) -> set[str]:
        """Return the objects in the request log whose names end with `suffix`."""
        paths = (request["path"] for request in self.send_control("GET", "requests"))
        return {f"s3://{path}" for path in paths if path.endswith(suffix)}

    def list_scanned_urls(self):
        """Return the logged URLs, without the one-byte read of a node's start-up check."""
        log = self.send_control("GET", "requests")
        return {f"s3://{item['path']}" for item in log if item["range"] != {"start": 0, "end": 1}}

    def add_fault(self, fault, **conditions):
        self.send_control("POST", "faults", {"fault": fault, **conditions})

    def clear_faults(self):
        self.send_control("DELETE", "faults")
