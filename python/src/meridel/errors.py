"""The exceptions of this package."""

from collections.abc import Mapping


class MeridelError(Exception):
    """The base class. `code` is a stable snake_case cause, such as `invalid_proof`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class InvalidDataError(MeridelError):
    """A value is malformed, breaks a limit or fails verification."""


class NodeError(MeridelError):
    """One node refused a request or was unreachable. Nothing about it is verified."""


class UnreachableError(NodeError):
    """No connection to the node opened, so it has neither received nor refused the request."""


class NoAnswerError(MeridelError):
    """No node gave a verified answer. `failures` holds each bank's last error.

    `code` is `timeout`, `halted`, `unavailable`, or the refusal on which the nodes agree, such as
    `not_found`.
    """

    def __init__(self, code: str, message: str, failures: Mapping[str, MeridelError]) -> None:
        super().__init__(code, message)
        self.failures = dict(failures)


class UnknownResultError(NoAnswerError):
    """There is no receipt, so the batch may have settled or may still settle. Submit it again unchanged."""


class BatchCancelledError(NoAnswerError):
    """n - 2f current voters confirm that the debtor has cancelled the batch. This copy never settles."""


def require(condition: object, code: str, message: str) -> None:
    """Raises InvalidDataError unless `condition` is true."""
    if not condition:
        raise InvalidDataError(code, message)
