"""Stories in which a member's second node takes over, and gives the place back."""

import signal
import time
from collections.abc import Callable

from founding import PEER_PORT, SECOND_SITE

from .host import Host
from .stage import Stage


def expect_state(stage: Stage, host: Host, *states: str) -> None:
    met = stage.wait_until(lambda: host.status().get("state") in states)
    stage.note("site", member=host.member, due=states, met=met, state=host.status().get("state"))


def fail_over_and_back(stage: Stage, fail: Callable[[Host, Callable[[], None]], None]) -> None:
    """To the clients, the first change is a lost disk and the second an old one."""
    (member,), wires = stage.pick(1), stage.wires
    first, address = stage.hosts[member], wires.hosts[member]
    stage.operator.set_addresses(member, f"{address}:{PEER_PORT}", f"{address}:{PEER_PORT + SECOND_SITE}")
    second = first.second_site()
    second.start()
    expect_state(stage, second, "standby")
    stage.expect_progress()

    def take_over() -> None:
        expect_state(stage, second, "serving")
        wires.redirect_clients(member, SECOND_SITE)

    def give_back() -> None:
        second.stop(signal.SIGUSR1)
        wires.redirect_clients(member, 0)

    failed_at = time.time()
    with stage.fault("wipe", [member], lambda: fail(first, take_over), lambda: None):
        pass
    stage.expect_progress()
    first.stop(signal.SIGTERM)
    first.start()
    expect_state(stage, first, "standby")
    stage.linger(1, 20)  # At times its old copy ends below the floors.
    with stage.fault("rewind", [member], give_back, lambda: None, copied_at=failed_at):
        pass
    stage.expect_progress()
    second.remove()
    stage.operator.set_addresses(member, f"{address}:{PEER_PORT}")


def fail_over_from_a_dead_node(stage: Stage) -> None:
    def die(first: Host, take_over: Callable[[], None]) -> None:
        first.stop()
        take_over()

    fail_over_and_back(stage, die)


def fail_over_from_a_paused_node(stage: Stage) -> None:
    """It wakes with its clients still connected, beside the node that has replaced it."""

    def sleep(first: Host, take_over: Callable[[], None]) -> None:
        first.send(signal.SIGSTOP)
        take_over()
        first.send(signal.SIGCONT)
        expect_state(stage, first, "replaced")

    fail_over_and_back(stage, sleep)


ALL = (fail_over_from_a_dead_node, fail_over_from_a_paused_node)
