"""Stories in which only some members, the holders, have the end of a stream when its origin's disk goes."""

import contextlib
import signal
import time

from founding import RETENTION_S

from .episodes import LONGER_THAN_A_LEASE_S
from .floors import expect_trimming
from .stage import PATIENCE_S

ATTEMPTS = 5  # On a starved machine, an origin that is cut off may save nothing before its lease ends.


def pick_holders(stage, count):
    origin, *holders = stage.pick(1 + count)
    return origin, holders


def gets_a_tail(stage, origin, holders):
    """Whether every holder soon has a batch that the origin has not saved yet."""
    end = stage.hosts[origin].next_sequence(origin)
    stage.linger(3, 4)
    return end and all(stage.hosts[holder].next_sequence(origin) > end for holder in holders)


def apart(stage, *members):
    """Unlike an isolation, the wires may be healed before it ends."""
    return stage.cut("cut", stage.members, lambda: stage.wires.separate(members, stage.others(*members)))


@contextlib.contextmanager
def long_retention(stage):
    """So that no orphan is too old."""
    stage.operator.set_retention(5 * PATIENCE_S)
    yield
    stage.operator.set_retention(RETENTION_S)


@contextlib.contextmanager
def handing_back(stage, origin, holders, too_late=False):
    """Whatever happens to the origin meanwhile, what the holders have now must be read in the end."""
    held, began = max(stage.hosts[holder].next_sequence(origin) for holder in holders), time.time()
    alarms = stage.hosts[origin].log().count("are set aside")
    yield
    stage.expect_progress()
    done = stage.wait_until(lambda: not any(stage.hosts[holder].keeps_orphans() for holder in holders))
    alarmed = stage.hosts[origin].log().count("are set aside") > alarms
    stage.note("tail", origin=origin, next_held=held, began=began, done=done, alarmed=alarmed, too_late=too_late)


def rewind_behind_the_holders(stage, origin, holders, copied_at):
    """All who answer know nothing newer than the copy. With a quorum the origin goes on, and otherwise it waits."""
    with handing_back(stage, origin, holders), stage.down("kill", *holders):
        with stage.down("rewind", origin, copied_at=copied_at):
            stage.hosts[origin].rewind()
            if stage.random.random() < 0.5:
                stage.hosts[origin].reboot()
            stage.wires.heal()
        stage.linger(LONGER_THAN_A_LEASE_S, 12)
        if len(holders) <= stage.spare():
            stage.expect_progress(*holders)


def rewind_soon(stage, origin, holders):
    for _ in range(ATTEMPTS):
        with apart(stage, origin, *holders):
            copied_at = time.time()
            stage.hosts[origin].copy_disk()
            if gets_a_tail(stage, origin, holders):
                return rewind_behind_the_holders(stage, origin, holders, copied_at)
        stage.expect_progress()


def rewind_to_a_fresh_snapshot(stage):
    """The copy is seconds old, and a quorum is in reach; then one member less."""
    with long_retention(stage):
        for count in (stage.spare(), stage.spare() + 1):
            rewind_soon(stage, *pick_holders(stage, count))


def rewind_to_a_backup(stage):
    """The copy is from a clean stop, and only half of the members have heard of the run after it."""
    origin, holders = pick_holders(stage, len(stage.members) // 2)
    with long_retention(stage), apart(stage, origin, *holders):
        with stage.down("stop", origin, how=signal.SIGTERM):
            copied_at = time.time()
            stage.hosts[origin].copy_disk()
        stage.linger(LONGER_THAN_A_LEASE_S, 12)
        rewind_behind_the_holders(stage, origin, holders, copied_at)


def wipe_behind(stage, wipes, too_late):
    """The one holder is paused, and the origin goes on without it."""
    origin, (holder,) = pick_holders(stage, 1)
    for _ in range(ATTEMPTS):
        with apart(stage, origin, holder):
            if gets_a_tail(stage, origin, [holder]):
                with handing_back(stage, origin, [holder], too_late), stage.paused(holder):
                    for _ in range(wipes):
                        with stage.down("wipe", origin):
                            stage.hosts[origin].wipe()
                            stage.wires.heal()
                        stage.expect_progress(holder)
                    if too_late:
                        stage.linger(RETENTION_S + 1, RETENTION_S + 5)
                return
        stage.expect_progress()


def wipe_behind_a_holder(stage):
    with long_retention(stage):
        wipe_behind(stage, wipes=2, too_late=False)
    expect_trimming(stage)


def wipe_behind_a_holder_that_is_late(stage):
    wipe_behind(stage, wipes=1, too_late=True)
    expect_trimming(stage)


def lose_what_was_read(stage):
    """The one holder cannot sync, and loses power. Its ledger must not have read what goes with the origin's disk."""
    origin, (holder,) = pick_holders(stage, 1)
    slow = stage.hosts[holder].slow_disk
    with stage.fault("slow", [holder], lambda: slow(True), lambda: slow(False)), apart(stage, origin, holder):
        stage.linger(2, 3)
        with stage.without_power(holder), stage.down("wipe", origin):
            stage.hosts[origin].wipe()


def lose_a_disk_during_a_removal(stage):
    """Among an even number, the origin's side is a majority only with a guest that is about to be released."""
    origin, holders = pick_holders(stage, len(stage.members) // 2 - 1)
    guest = stage.operator.admit()
    stage.wait_until(lambda: stage.hosts[origin].next_sequence(guest) > 1)
    stage.operator.leave(guest)
    stage.operator.propose_release(guest)
    with stage.isolated(origin, *holders, guest):
        stage.linger(LONGER_THAN_A_LEASE_S, 12)
        with stage.down("wipe", origin):
            stage.hosts[origin].wipe()
    stage.operator.apply("release", guest)
    stage.operator.destroy(guest, "kill")


ALL = (
    *(rewind_to_a_fresh_snapshot, rewind_to_a_backup, wipe_behind_a_holder, wipe_behind_a_holder_that_is_late),
    *(lose_what_was_read, lose_a_disk_during_a_removal),
)
