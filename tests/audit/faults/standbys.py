"""Stories in which a member's second node takes over, and gives the place back."""

import contextlib
import signal
import time
from collections.abc import Callable

from founding import API_PORT, PEER_PORT, SECOND_SITE

from .host import Host
from .shipped import Command, CppLibrary, PythonLibrary
from .stage import Stage

Step = Callable[[], None]


def expect_state(stage: Stage, host: Host, *states: str) -> None:
    met = stage.wait_until(lambda: host.status().get("state") in states)
    stage.note("site", member=host.member, due=states, met=met, state=host.status().get("state"))


def rest() -> None:
    pass


def die(stage: Stage, first: Host, take_over: Step) -> None:
    first.stop()
    take_over()


def sleep(stage: Stage, first: Host, take_over: Step) -> None:
    """It wakes with its clients still connected, beside the node that has replaced it."""
    first.send(signal.SIGSTOP)
    take_over()
    first.send(signal.SIGCONT)
    expect_state(stage, first, "replaced")


def fail_over_and_back(
    stage: Stage, member: int, fail: Callable[[Stage, Host, Step], None], before: Step = rest, after: Step = rest
) -> None:
    """To the clients, the first change is a lost disk and the second an old one. Each is between those two steps."""
    wires = stage.wires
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

    before()
    failed_at = time.time()
    with stage.fault("wipe", [member], lambda: fail(stage, first, take_over), lambda: None):
        pass
    stage.expect_progress()
    after()
    first.stop(signal.SIGTERM)
    first.start()
    expect_state(stage, first, "standby")
    stage.linger(1, 20)  # At times its old copy ends below the floors.
    before()
    with stage.fault("rewind", [member], give_back, lambda: None, copied_at=failed_at):
        pass
    stage.expect_progress()
    after()
    second.remove()
    stage.operator.set_addresses(member, f"{address}:{PEER_PORT}")


def fail_over_from_a_dead_node(stage: Stage) -> None:
    fail_over_and_back(stage, *stage.pick(1), die)


def fail_over_from_a_paused_node(stage: Stage) -> None:
    fail_over_and_back(stage, *stage.pick(1), sleep)


def follow_a_failover(stage: Stage, fail: Callable[[Stage, Host, Step], None]) -> None:
    """The shipped clients are given both nodes, and nobody redirects them. Batches are in doubt at each change."""
    (member, keeper), operator = stage.pick(2), stage.operator
    nodes, payers = [f"127.0.0.1:{API_PORT + shift}" for shift in (0, SECOND_SITE)], []

    def pay_in_haste() -> None:
        for pay in payers * 50:
            pay(patience_s=0.002)

    def pay_and_read() -> None:
        for pay in payers * 3:
            pay()
        stage.expect("following", member=member)

    operator.hold(keeper, "keeper")
    with contextlib.ExitStack() as running:
        for kind in (Command, PythonLibrary, CppLibrary):
            operator.add_producer(member, producer := f"{kind.__name__}-{fail.__name__}".lower())
            payers.append(running.enter_context(kind(stage, member, producer, nodes[1:]).paying()))
        running.enter_context(operator.following(member, nodes))
        pay_and_read()
        fail_over_and_back(stage, member, fail, pay_in_haste, pay_and_read)
    operator.abandon(keeper, "keeper")


def follow_a_dead_nodes_successor(stage: Stage) -> None:
    follow_a_failover(stage, die)


def follow_a_paused_nodes_successor(stage: Stage) -> None:
    follow_a_failover(stage, sleep)


ALL = (
    *(fail_over_from_a_dead_node, fail_over_from_a_paused_node),
    *(follow_a_dead_nodes_successor, follow_a_paused_nodes_successor),
)
