"""Collects the violations of rules."""

from typing import Protocol


class CheckRule(Protocol):
    def __call__(self, condition: object, rule: str, *details: object) -> None: ...


class Violations:
    def __init__(self) -> None:
        self.messages: dict[str, list[str]] = {}

    def check_rule(self, condition: object, rule: str, *details: object) -> None:
        """Records `details` as a violation of `rule`, unless `condition` is truthy."""
        if not condition:
            self.messages.setdefault(rule, []).append(" ".join(map(str, details)))
