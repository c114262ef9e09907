"""Stories in which only some members, the holders, have the end of a stream when its origin's disk goes."""

import signal
import time

from .episodes import LONGER_THAN_A_LEASE_S, remove_stand_ins
from .floors import expect_trimming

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


def rewind_behind_the_holders(stage, origin, holders, copied_at):
    """All who answer know nothing newer than the copy. The origin must wait, and say for whom."""
    with stage.down("kill", *holders):
        with stage.down("rewind", origin, copied_at=copied_at):
            stage.hosts[origin].rewind()
            if stage.random.random() < 0.5:
                stage.hosts[origin].reboot()
            stage.wires.heal()
        stage.linger(LONGER_THAN_A_LEASE_S, 12)


def rewind_soon(stage, origin, holders):
    for _ in range(ATTEMPTS):
        with apart(stage, origin, *holders):
            copied_at = time.time()
            stage.hosts[origin].copy_disk()
            if gets_a_tail(stage, origin, holders):
                return rewind_behind_the_holders(stage, origin, holders, copied_at)
        stage.expect_progress()


def rewind_to_a_fresh_snapshot(stage):
    """The copy is seconds old, and a majority is in reach."""
    rewind_soon(stage, *pick_holders(stage, (len(stage.members) - 1) // 2))


def rewind_to_a_backup(stage):
    """The copy is from a clean stop, and only half of the members have heard of the run after it."""
    origin, holders = pick_holders(stage, len(stage.members) // 2)
    with apart(stage, origin, *holders):
        with stage.down("stop", origin, how=signal.SIGTERM):
            copied_at = time.time()
            stage.hosts[origin].copy_disk()
        stage.linger(LONGER_THAN_A_LEASE_S, 12)
        rewind_behind_the_holders(stage, origin, holders, copied_at)


def waive_in_vain(stage, origin, holder):
    """The wiped origin must refuse the waiver, and save nothing until the holder is back."""
    host = stage.hosts[origin]
    with stage.paused(holder):
        with stage.down("wipe", origin):
            host.wipe()
            stage.wires.heal()
        stage.wait_until(lambda: host.status().get("waiting_for") == [holder])
        host.ask("waive", f"member{holder}")
        stage.linger(LONGER_THAN_A_LEASE_S, 12)


def waive_a_holder_that_returns(stage):
    origin, (holder,) = pick_holders(stage, 1)
    for _ in range(ATTEMPTS):
        with apart(stage, origin, holder):
            if has_tail := gets_a_tail(stage, origin, [holder]):
                waive_in_vain(stage, origin, holder)
        stage.expect_progress()
        if has_tail:
            remove_stand_ins(stage, [origin])
            return expect_trimming(stage)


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
        stage.operator.apply("release", guest, *stage.others(origin, *holders))
        with stage.down("wipe", origin):
            stage.hosts[origin].wipe()
    stage.operator.destroy(guest, "kill")


ALL = (
    *(rewind_to_a_fresh_snapshot, rewind_to_a_backup, waive_a_holder_that_returns),
    *(lose_what_was_read, lose_a_disk_during_a_removal),
)
