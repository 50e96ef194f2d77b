"""The parts of `scripts/cluster_benchmark.py`."""
