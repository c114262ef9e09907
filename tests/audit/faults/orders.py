"""Stories that try to make two orders: voters forget what they have accepted, or change while terms do."""

import time

from .episodes import storm
from .stage import Stage


def pause_the_proposers(stage: Stage) -> None:
    """Nobody outside knows who proposes. Each pause is long enough for a new term, and the next begins within it."""
    for _ in range(12):
        first, second = stage.pick(2)
        with stage.paused(first):
            stage.linger(0.3, 1.5)
            with stage.paused(second):
                stage.linger(0, 1)


def forget_an_acceptance(stage: Stage) -> None:
    """Only one member hears what a voter writes last. The voter's disk goes back while that member is away."""
    for _ in range(2):
        voter, friend = stage.pick(2)
        copied_at = time.time()
        stage.hosts[voter].copy_disk()
        stage.linger(1, 4)
        with stage.cut("cut", [voter], lambda: stage.wires.cut([voter], stage.others(voter, friend))):
            stage.linger(0.2, 1)
            with stage.paused(friend), stage.down("rewind", voter, copied_at=copied_at):
                stage.hosts[voter].rewind()
        stage.copied_at.pop(voter, None)
        stage.expect_progress()


def change_the_voters_in_a_storm(stage: Stage) -> None:
    """One sleeps through each change, and then loses its cuts."""
    voter, sleeper = stage.pick(2)
    for word in ("no", "yes"):
        with stage.down("wipe_replicas", sleeper):
            stage.operator.set(voter, "voter", word, sleeper)
            stage.hosts[sleeper].wipe("replicas")
        storm(stage)
        stage.expect_progress()


ALL = (pause_the_proposers, forget_an_acceptance, change_the_voters_in_a_storm)
