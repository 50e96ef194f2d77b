"""Benchmarks that need Python engines or writers. They are run by hand, not by pytest."""
