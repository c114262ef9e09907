"""Stories that try to make two orders: voters forget what they have accepted, or change while terms do."""

import time

from .damage import segments
from .episodes import is_held_by_all, replace_a_log_with_lost_entries, storm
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


def lose_entries_that_nobody_has(stage: Stage) -> None:
    """A voter without clients is cut off and killed, and the last file of its log is gone."""
    (voter,) = stage.pick(1)
    host = stage.hosts[voter]
    with stage.cut("cut", [voter], lambda: stage.wires.shut_out_clients(voter)):
        if not stage.wait_until(lambda: is_held_by_all(host) and is_held_by_all(host)):
            return
        with stage.isolated(voter):
            stage.linger(1, 2)
            with stage.down("damage", voter):
                host.sync()
                segments(host.data / "origin")[-1].unlink()
        replace_a_log_with_lost_entries(stage, host)


def resume_the_order(stage: Stage, survivor: int) -> None:
    """Only one has kept its cuts. Beside release 0.6.0 the order may then need the governors."""
    if all(host.program == stage.releases[-1] for host in stage.hosts):
        return
    stage.expect("demand", present=stage.members)
    demand = {"began": time.time(), "present": stage.members}
    stage.linger(20, 22)
    if not stage.shows("ordering", {**demand, "ended": time.time()}):
        stage.operator.resume_order(survivor)


ALL = (pause_the_proposers, forget_an_acceptance, change_the_voters_in_a_storm, lose_entries_that_nobody_has)
