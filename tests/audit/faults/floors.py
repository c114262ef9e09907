"""Stories about what is trimmed and what must stay: floors, consumers' holds, and revoked producers' batches."""

import re
import time

from founding import GOVERNORS, RETENTION_S

from .changes import expect_a_fork, expect_stream, wipe
from .episodes import disks_to_spare, is_held_by_all, wipe_both
from .orders import resume_the_order

THREE_LEASES_S = 22


def expect_trimming(stage):
    stage.expect("trimming", present=stage.members + list(stage.operator.guests))


def wipe_at_once(stage, lost):
    """The clients are shut out first, so that the others have every batch."""
    with stage.cut("cut", stage.members, lambda: [stage.wires.shut_out_clients(member) for member in stage.members]):
        if not stage.wait_until(lambda: all(map(is_held_by_all, stage.hosts))):
            return False
        with stage.down("wipe", *lost):
            for member in lost:
                stage.hosts[member].wipe()
    if stage.is_ordered and len(lost) == len(stage.members) - 1:
        resume_the_order(stage, *stage.others(*lost))
    stage.expect_progress()
    return True


def wipe_all_but_one(stage):
    """After trimming, so one copy of each floor is left."""
    (survivor,) = stage.pick(1)
    lost = stage.others(survivor)
    expect_trimming(stage)
    if not wipe_at_once(stage, lost):
        return
    wipe(stage, survivor)
    expect_trimming(stage)


def wipe_all_that_can_be_spared(stage):
    """Trimming must go on without an operator. With one disk more, it must wait for one."""
    for count in (disks_to_spare(stage), disks_to_spare(stage) + 1):
        if wipe_at_once(stage, stage.pick(count)):
            expect_trimming(stage)


def join_and_go_after_trimming(stage):
    """The guest starts from the floors, and then signs some. Those must still serve a wiped node when it is gone."""
    expect_trimming(stage)
    guest = stage.operator.admit()
    expect_trimming(stage)
    stage.operator.destroy(guest)
    stage.operator.remove(guest)
    wipe(stage, *stage.pick(1))
    expect_stream(stage, guest, "open")
    expect_trimming(stage)


def pin_by_absence(stage):
    (member,) = stage.pick(1)
    with stage.down("kill", member):
        stage.expect_signal(f"{member} alone pins", stage.others(member))
    expect_trimming(stage)
    stage.expect_signal(f"{member} pins", stage.members, shown=False)


def suspend_an_absent_guest(stage):
    """Nothing is kept for it then. Once it is back and reinstated, it must go on from the floors."""
    operator = stage.operator
    guest = operator.admit()
    expect_trimming(stage)
    with stage.fault("kill", [guest], operator.guests[guest].stop, operator.guests[guest].start):
        stage.expect_signal(f"{guest} alone pins", stage.members)
        operator.suspend(guest, "suspend")
        stage.expect("trimming", present=stage.members)
    operator.suspend(guest, "reinstate")
    expect_trimming(stage)
    operator.destroy(guest)
    operator.remove(guest)
    expect_stream(stage, guest, "open")


def lose_a_consumer(stage):
    """Its node is wiped twice, and each time another name takes its place. Either of the two remedies ends the hold."""
    (member,), operator = stage.pick(1), stage.operator
    operator.hold(member, "dormant")
    for _ in range(2):
        wipe(stage, member)
        operator.hold(member, "usurper")
    with stage.without_power(member):
        pass
    stage.expect_signal(f"{member} alone pins", stage.others(member))
    operator.hold(member, "usurper")  # The node has caught up by now, so this lies well beyond the lost hold.
    stage.linger(RETENTION_S + 5, RETENTION_S + 8)
    operator.list_consumers(member, one_is_lost=True)
    if stage.random.random() >= 0.5:
        operator.hold(member, "dormant")
    operator.abandon(member, "dormant")
    operator.abandon(member, "usurper")
    expect_trimming(stage)
    operator.list_consumers(member, one_is_lost=False)


def sign_a_floor(stage):
    """A quorum alone may not give anything up. The recovery quorum signs a floor that the voters have signed already."""
    origin, other = stage.pick(2)
    expect_trimming(stage)
    forger = stage.operator.forger()
    stage.operator.propose_floor(origin, other, "--at-end", "--proposal", forger.proposal)
    forger.sign(*GOVERNORS[:2])
    forger.offer(other, "a floor without the recovery quorum")
    stage.operator.sign_floor(origin, other)
    wipe(stage, other)
    wipe(stage, origin)
    expect_trimming(stage)


def sign_a_floor_of_a_lost_history(stage):
    """It is taken from a guest that is cut off and then wiped. So no member has any sign of that history but the floor."""
    operator, (keeper,) = stage.operator, stage.pick(1)
    guest, copy = operator.admit(), stage.hosts[keeper]
    host, forger = operator.guests[guest], operator.forger()
    stage.note("doomed", origin=guest)
    stage.wait_until(lambda: copy.next_sequence(guest) > 1)
    operator.hold(keeper, "keeper", origin=guest)
    with stage.isolated(guest):
        stage.linger(3, 4)
        has_a_tail = host.height(guest) > max(other.height(guest) for other in stage.hosts)
        proposal = "--proposal", forger.proposal
        host.ask("roster", "floor", f"member{guest}", "--at-end", "--shorten", *proposal).check_returncode()
        height = host.height(guest)
        (last,) = re.findall(r"gets a floor after batch (\d+)", forger.run("roster", "review"))
        with stage.fault("wipe", [guest], host.stop, host.start):
            host.wipe()
    stage.wait_until(lambda: all(other.height(guest) > height for other in stage.hosts))
    if has_a_tail:
        stage.note("forking", origin=guest)
        stage.note("floor", origin=guest, first=int(last) + 1, began=time.time())
        operator.enact(forger.proposal, "floor", guest)
        expect_a_fork(stage, guest, "floor")
    operator.destroy(guest)
    operator.remove(guest)
    operator.abandon(keeper, "keeper")


def wipe_after_a_revocation(stage):
    """One member sleeps through it. A consumer keeps the producer's batches, which it and two wiped nodes must get."""
    operator, origin = stage.operator, stage.operator.pick_unrevoked()
    sleeper, other, keeper = stage.random.sample(stage.others(origin), 3)
    operator.hold(keeper, "keeper")
    stage.expect_progress()
    operator.flood(origin)
    with stage.down("kill", sleeper):
        stage.linger(3, 4)
        operator.revoke(origin, "skipping", sleeper)
        operator.flood(origin)
        stage.linger(THREE_LEASES_S, THREE_LEASES_S + 3)
    stage.expect_progress()
    operator.reread(sleeper, origin)
    wipe_both(stage, origin, other)
    for member in (other, origin):
        operator.reread(member, origin)
    operator.abandon(keeper, "keeper")


def set_late_batches_aside(stage):
    """The origin has saved for a lease when it was cut off, and returns long after the revocation."""
    operator, origin = stage.operator, stage.operator.pick_unrevoked()
    host = stage.hosts[origin]
    for attempts_left in reversed(range(8)):  # That producer may happen to save nothing in the lease.
        with stage.isolated(origin):
            late = {"began": time.time(), "origin": origin, "producer": operator.id_of(origin, "skipping")}
            stage.expect_signal("no_majority", [origin])
            is_late = stage.shows("late_receipt", late)
            if is_late or not attempts_left:
                operator.revoke(origin, "skipping", origin)
                stage.linger(THREE_LEASES_S, THREE_LEASES_S + 3)
                break
        stage.expect_progress()
        stage.linger(1, 3)
    if is_late:
        stage.note("late_batches", **late, set_aside=stage.wait_until(lambda: "are set aside" in host.log()))
    stage.expect_progress()
    wipe(stage, stage.random.choice(stage.others(origin)))


ALL = (
    *(pin_by_absence, lose_a_consumer, join_and_go_after_trimming, wipe_all_that_can_be_spared, wipe_all_but_one),
    *(sign_a_floor, wipe_after_a_revocation, set_late_batches_aside, suspend_an_absent_guest),
)
LAST = (sign_a_floor_of_a_lost_history,)
