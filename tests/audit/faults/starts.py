"""Stories of starts beside absent members: which must wait for them, and which may not."""

import contextlib
import signal
import time

from .episodes import LONGER_THAN_A_LEASE_S
from .holders import pick_holders, rewind_soon


def expect_a_wait(stage, member, absent, cause):
    """It has just started. It names the absent member and saves nothing, but reads on, and what it has saved spreads."""
    began = time.time()
    stage.expect_signal(f"{absent} is awaited", [member])
    stage.expect("demand", present=stage.others(member, absent), waiting=[member])
    stage.linger(LONGER_THAN_A_LEASE_S, 12)
    stage.note("wait", member=member, began=began, cause=cause)


def restart_gently_beside_the_dead(stage):
    """A planned restart goes on with half of its peers, and with over half after a new boot. They die before the stop, or during it."""
    peers = len(stage.members) - 1
    for reboots, dies_before in ((False, False), (True, False), (True, True)):
        member, *absent = stage.pick(1 + (peers - reboots) // 2)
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


def reboot_with_half_of_its_peers(stage):
    """The other half may have known a later run, which had waived these."""
    member, *absent = stage.pick(1 + len(stage.members) // 2)
    with stage.down("kill", *absent):
        with stage.down("stop", member, how=signal.SIGTERM):
            stage.hosts[member].reboot()
        began = time.time()
        stage.expect_signal(f"{absent[0]} is awaited", [member])
        stage.linger(LONGER_THAN_A_LEASE_S, 12)
        stage.note("wait", member=member, began=began, cause="reboot")


def lose_power_beside_the_dead(stage):
    """Nothing tells its disk from a snapshot."""
    member, absent = stage.pick(2)
    with stage.down("kill", absent):
        stage.linger(1, 3)
        with stage.without_power(member):
            pass
        expect_a_wait(stage, member, absent, "power_loss")


def waive_for_one_run(stage):
    member, absent = stage.pick(2)
    with stage.down("kill", absent):
        with stage.without_power(member):
            pass
        stage.expect_signal(f"{absent} is awaited", [member])
        stage.operator.waive(member, absent)
        stage.expect_progress(absent)
        with stage.without_power(member):
            pass
        expect_a_wait(stage, member, absent, "old_waiver")


def restart_needing_everyone(stage):
    """A planned stop and a crash wait too, and so does a snapshot that is seconds old."""
    member, holders = pick_holders(stage, (len(stage.members) - 1) // 2)
    with stage.hosts[member].configured("storage", "restart_needs_everyone = true"):
        for kind, how in (("stop", signal.SIGTERM), ("kill", signal.SIGKILL)):
            with stage.down("kill", holders[0]):
                stage.linger(LONGER_THAN_A_LEASE_S, 12)
                with stage.down(kind, member, how=how):
                    pass
                expect_a_wait(stage, member, holders[0], "configuration")
            stage.expect_progress()
        rewind_soon(stage, member, holders)
        stage.expect_progress()
    with stage.down("stop", member, how=signal.SIGTERM):
        pass


ALL = (
    *(restart_gently_beside_the_dead, reboot_with_half_of_its_peers, lose_power_beside_the_dead),
    *(waive_for_one_run, restart_needing_everyone),
)
