"""Which of a member's nodes a client calls, by what each has last said. No I/O, and no locks."""

import math
from dataclasses import dataclass
from enum import IntEnum, auto
from typing import Optional

from .v1.monitoring_pb2 import NodeStatus

SECONDS_BETWEEN_QUESTIONS = 1.0
_ANSWER_SECONDS = 1.0
# Every program waits so long while the other site is dark, only to notice a wrong address before it matters.
_ANSWER_SECONDS_BESIDE_A_READY_NODE = 0.25
_FRESH_SECONDS = SECONDS_BETWEEN_QUESTIONS + _ANSWER_SECONDS

_OUT_OF_TOUCH_STATES = "starting", "recovering", "no_majority", "stopping", "disk_slow", "disk_failed"


class _Fitness(IntEnum):
    UNREACHABLE = auto()  # or another member's
    STANDING_BY = auto()
    UNHEARD = auto()
    OUT_OF_TOUCH = auto()
    REFUSING = auto()
    LATE = auto()  # it was ready, and its answers may only be waiting behind a subscriber's batches
    READY = auto()


@dataclass
class _Candidate:
    address: str
    fitness: _Fitness = _Fitness.UNHEARD
    heard_at: float = -math.inf
    has_agreed: bool = False  # with the member that is meant, at some time


@dataclass
class _Member:
    network: bytes
    name: str
    id: int
    told_by: str


def _fitness_of(status: NodeStatus) -> _Fitness:
    if status.ready:
        return _Fitness.READY
    if status.state in ("standby", "replaced"):
        return _Fitness.STANDING_BY
    # A state such as "disk_full" does not say that the node is cut off as well.
    is_out_of_touch = status.state in _OUT_OF_TOUCH_STATES or status.member in status.not_committing
    return _Fitness.OUT_OF_TOUCH if is_out_of_touch else _Fitness.REFUSING


class Choice:
    def __init__(self, addresses: list[str]) -> None:
        self.chosen = 0
        # Set for good, if the addresses are not one member's and it is in doubt which was meant.
        self.failure = ""
        self.is_in_use = False
        self._candidates = [_Candidate(address) for address in addresses]
        self._meant: Optional[_Member] = None

    def on_answer(self, index: int, status: NodeStatus, now: float) -> None:
        candidate = self._candidates[index]
        told = _Member(status.network, status.member_name, status.member, candidate.address)
        meant = self._meant = self._meant or told
        # Nodes before 0.7.0 name no network.
        if status.member != meant.id or (meant.network and status.network and status.network != meant.network):
            return self._on_stranger(index, status, meant, now)
        meant.network = meant.network or status.network
        candidate.has_agreed = True
        self._note(index, _fitness_of(status), now)

    def on_unreachable(self, index: int, now: float) -> None:
        self._note(index, _Fitness.UNREACHABLE, now)

    def is_worth_asking(self, index: int, now: float) -> bool:
        return not self.failure and (
            index == self.chosen
            or self._candidates[index].fitness == _Fitness.UNHEARD
            or self._may_overrule(index)
            or self._fitness_of_chosen(now) != _Fitness.READY
        )

    def first_wait(self) -> float:
        """How many seconds after the first questions the first call may go."""
        if all(each.fitness != _Fitness.UNHEARD for each in self._candidates):
            return 0
        return _ANSWER_SECONDS_BESIDE_A_READY_NODE if self._candidates[0].fitness == _Fitness.READY else _ANSWER_SECONDS

    def _may_overrule(self, index: int) -> bool:
        """The first address says which member is meant, however late it answers."""
        return index == 0 and not self._candidates[0].has_agreed

    def _on_stranger(self, index: int, status: NodeStatus, meant: _Member, now: float) -> None:
        """A client that has begun at the right member only keeps away from it."""
        if not self.is_in_use or index == self.chosen or self._may_overrule(index):
            self.failure = self.failure or (
                f"a client's nodes must be one member's, but {meant.told_by} has answered as {meant.name}, "
                f"and {self._candidates[index].address} as {status.member_name}"
                + ("" if status.network == meant.network else " of another network")
            )
        self.on_unreachable(index, now)

    def _note(self, index: int, fitness: _Fitness, now: float) -> None:
        """The chosen node stays unless another has just said that it is fitter."""
        self._candidates[index].fitness, self._candidates[index].heard_at = fitness, now
        if not self.is_in_use:
            self.chosen = 0
        for other, candidate in enumerate(self._candidates):
            if candidate.heard_at >= now - _FRESH_SECONDS and candidate.fitness > self._fitness_of_chosen(now):
                self.chosen = other

    def _fitness_of_chosen(self, now: float) -> _Fitness:
        chosen = self._candidates[self.chosen]
        return chosen.fitness if chosen.heard_at >= now - _FRESH_SECONDS else min(chosen.fitness, _Fitness.LATE)
