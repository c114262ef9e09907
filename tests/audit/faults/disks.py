"""Stories of disks that keep all their bytes, but fail for a while."""

import signal

from .episodes import LONGER_THAN_A_LEASE_S

ALL_READS = 1 << 30


def unreadable(stage, member, count, prefix=""):
    fail = stage.hosts[member].fail_reads
    return stage.fault("unreadable", [member], lambda: fail(count, prefix), lambda: fail(0))


def fail_reads_while_running(stage):
    """The origin is cut off, so that nobody can mend what it might take for damaged."""
    (member,) = stage.pick(1)
    with stage.isolated(member):
        stage.linger(1, 2)
        with unreadable(stage, member, ALL_READS):
            stage.linger(6, 8)


def fail_reads_at_a_start(stage):
    """Likewise. The node may refuse to start, and is then started again."""
    (member,) = stage.pick(1)
    host = stage.hosts[member]
    for count, prefix in ((3, "origin/manifest"), (stage.random.randint(1, 30), "origin/"), (ALL_READS, "")):
        with stage.isolated(member):
            stage.linger(1, 2)
            with stage.down("stop", member, how=signal.SIGTERM):
                with unreadable(stage, member, count, prefix):
                    host.start()
                    stage.linger(2, 3)
                    host.stop()
        stage.expect_progress()


def fill_a_majority_of_disks(stage):
    """A consumer holds back trimming, as a dead member would. The origin floods, and has room itself."""
    origin, *full = stage.pick(1 + (len(stage.members) + 1) // 2)

    def resize(is_full):
        return lambda: [stage.hosts[member].resize_disk(is_full) for member in full]

    stage.operator.hold(origin, "hoarder")
    with stage.fault("full", full, resize(True), resize(False)):
        stage.operator.flood(origin)
        stage.wait_until(lambda: all(stage.hosts[member].status().get("replicas_unwritable") for member in full))
        stage.operator.flood(origin)
        stage.linger(3 * LONGER_THAN_A_LEASE_S, 35)
    stage.operator.abandon(origin, "hoarder")


ALL = (fail_reads_while_running, fail_reads_at_a_start, fill_a_majority_of_disks)
