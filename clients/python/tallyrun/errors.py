from typing import Any


def reason_of(failure: Any) -> str:
    """gRPC has one code for a shortage, which passes, and for a request that is too large, which does not."""
    return "invalid_argument" if "larger than max" in (failure.details() or "") else str(failure.code().name.lower())


class Error(Exception):
    """`reason` is for programs: a Refusal.reason of submission.proto, or a gRPC code, in lower case."""

    def __init__(self, reason: str, message: str):
        super().__init__(reason, message)
        self.reason = reason

    def __str__(self):
        return "{1} ({0})".format(*self.args)

    def __reduce__(self) -> tuple[Any, ...]:
        """By default, unpickling calls the constructor with `args`, which some subclasses need more than."""
        return Exception.__new__, (type(self), *self.args), self.__dict__


class Refused(Error):
    """The batch is not saved, and no attempt of this producer will save it later."""


class AlreadySaved(Error):
    """This very batch is saved, but too long ago for the node to have its receipt."""


class OutcomeUnknown(Error):
    """The batch may be saved. To find out, submit the same payload with the same `sequence`."""

    def __init__(self, reason: str, message: str, sequence: int):
        super().__init__(reason, message)
        self.sequence = sequence


class CursorError(Error):
    """The node cannot go on from this cursor without skipping or misleading, so trying again is useless."""


class StreamFault(CursorError):
    """The stream of `origin` has stopped or forked.

    `reason` is a StreamFault.Kind of delivery.proto: "trimmed", "other_history", "forked", "damaged", "invalid",
    "incomplete" or "stalled".
    """

    def __init__(self, reason: str, message: str, origin: int):
        super().__init__(reason, message)
        self.origin = origin
