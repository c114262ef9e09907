"""Stories of starts beside absent members: which must wait for them, and which may not."""

import contextlib
import signal
import time

from .episodes import LONGER_THAN_A_LEASE_S


def expect_a_wait(stage, members, absent, cause):
    """They have just started. They name the absent member, and save nothing."""
    began = time.time()
    stage.expect_signal(f"{absent} is awaited", members)
    stage.linger(LONGER_THAN_A_LEASE_S, 12)
    for member in members:
        stage.note("wait", member=member, began=began, cause=cause)


def restart_gently_beside_the_dead(stage):
    """A planned restart goes on with a quorum, also after a new boot. The others die before the stop, or during it."""
    for reboots, dies_before in ((False, False), (True, False), (True, True)):
        member, *absent = stage.pick(1 + stage.spare())
        with contextlib.ExitStack() as deaths:
            if dies_before:
                deaths.enter_context(stage.down("kill", *absent))
                stage.linger(LONGER_THAN_A_LEASE_S, 12)
            with stage.down("stop", member, how=signal.SIGTERM):
                if not dies_before:
                    deaths.enter_context(stage.down("kill", *absent))
                if reboots:
                    stage.hosts[member].reboot()
            stage.expect_progress(*absent)
        stage.expect_progress()


def reboot_without_a_quorum(stage):
    member, *absent = stage.pick(2 + stage.spare())
    with stage.down("kill", *absent):
        with stage.down("stop", member, how=signal.SIGTERM):
            stage.hosts[member].reboot()
        expect_a_wait(stage, [member], absent[0], "reboot")


def lose_power_beside_the_dead(stage):
    """It goes on without an operator, and no batch moves."""
    member, *absent = stage.pick(1 + stage.spare())
    with stage.down("kill", *absent):
        stage.linger(1, 3)
        for _ in range(2):
            with stage.without_power(member):
                pass
            stage.expect_progress(*absent)


def declare_for_one_run(stage):
    """All but a dead member lose their power, so that nobody can show that its disk has not gone back."""
    (absent,) = stage.pick(1)
    rest = stage.others(absent)
    with stage.down("kill", absent):
        with stage.without_power(*rest):
            pass
        *first, last = stage.random.sample(rest, stage.spare() + 1)
        stage.expect_signal(f"{absent} is awaited", rest)
        for member in first:
            stage.operator.declare_current(member)
        expect_a_wait(stage, rest, absent, "power_loss")
        stage.operator.declare_current(last)
        stage.expect_progress(absent)
        with stage.without_power(*rest):
            pass
        expect_a_wait(stage, rest, absent, "old_declaration")


ALL = (restart_gently_beside_the_dead, reboot_without_a_quorum, lose_power_beside_the_dead, declare_for_one_run)
