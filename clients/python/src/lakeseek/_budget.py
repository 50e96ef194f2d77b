"""Bounds the attempts beyond the first by the answers that the cluster gives."""

from typing import Literal

# crates/lakeseek-client/src/budget.rs explains these kinds and constants.
AttemptKind = Literal["free", "failover", "optional", "refundable"]
TOKENS_PER_OPTIONAL_ATTEMPT = 10
INITIAL_TOKENS = 20 * TOKENS_PER_OPTIONAL_ATTEMPT
MAX_TOKENS = 100 * TOKENS_PER_OPTIONAL_ATTEMPT
MIN_TOKENS = {"failover": -MAX_TOKENS, "optional": 0, "refundable": -MAX_TOKENS // 2}


class RetryBudget:
    def __init__(self) -> None:
        self._tokens = INITIAL_TOKENS

    def record_answer(self, kind: AttemptKind) -> None:
        tokens = TOKENS_PER_OPTIONAL_ATTEMPT if kind == "refundable" else 1
        self._tokens = min(self._tokens + tokens, MAX_TOKENS)

    def admit_attempt(self, kind: AttemptKind) -> bool:
        """Return whether the attempt may be made, and charge it if so."""
        if kind == "free":
            return True
        tokens = self._tokens - (1 if kind == "failover" else TOKENS_PER_OPTIONAL_ATTEMPT)
        if tokens < MIN_TOKENS[kind]:
            return False
        self._tokens = tokens
        return True
