"""Bounds the attempts beyond the first by the answers that the cluster gives."""

import time
from typing import Literal

# crates/lakeseek-client/src/budget.rs explains these kinds and constants.
AttemptKind = Literal["free", "failover", "optional"]
TOKENS_PER_OPTIONAL_ATTEMPT = 10
INITIAL_TOKENS = 20 * TOKENS_PER_OPTIONAL_ATTEMPT
MAX_TOKENS = 100 * TOKENS_PER_OPTIONAL_ATTEMPT
THROTTLING_SECONDS = 3


class RetryBudget:
    def __init__(self) -> None:
        self._tokens = INITIAL_TOKENS
        self._throttled_until = time.monotonic()

    def record_throttling(self) -> None:
        self._throttled_until = time.monotonic() + THROTTLING_SECONDS

    def is_store_throttling(self) -> bool:
        return time.monotonic() < self._throttled_until

    def record_answer(self) -> None:
        self._tokens = min(self._tokens + 1, MAX_TOKENS)

    def admit_attempt(self, kind: AttemptKind) -> bool:
        """Return whether the attempt may be made, and charge it if so."""
        if kind == "free":
            return True
        is_optional = kind == "optional"
        tokens = self._tokens - (TOKENS_PER_OPTIONAL_ATTEMPT if is_optional else 1)
        if tokens < (0 if is_optional else -MAX_TOKENS):
            return False
        self._tokens = tokens
        return True
