"""Stories of what other programs do at a node's API: the shipped clients, a thrifty consumer, and strangers."""

import concurrent.futures
import functools

from founding import API_PORT, HTTP_PORT, PEER_PORT

from .changes import wipe
from .shipped import Command, CppLibrary, PythonLibrary

OPEN_FILES = 1024
AWKWARD_TEXTS = ('[{"amount":"1,000"}]', "status", "[a,b]", " two  spaces ", '"quoted"', "a\\b")


def commit_one_stream_after_a_wipe(stage):
    """The commit says nothing of the other streams, so their loss must still be reported."""
    (member, origin), operator = stage.pick(2), stage.operator
    operator.hold(member, "thrifty")
    wipe(stage, member)
    operator.hold(member, "thrifty", origin=origin)
    operator.resume(member, "thrifty")
    operator.hold(member, "thrifty")
    operator.abandon(member, "thrifty")


def flood_with_connections(stage):
    """A stranger opens more of them than the node may have files, and says nothing. Then new clients must be served."""
    (member,) = stage.pick(1)
    host = stage.hosts[member]
    with stage.down("kill", member):
        host.limit_open_files(OPEN_FILES)
    stage.expect_progress()
    for port in (PEER_PORT, API_PORT, HTTP_PORT):
        with stage.fault("connections", [member], lambda: stage.wires.besiege(member, port, 2 * OPEN_FILES), stage.wires.hang_up):
            stage.linger(6, 8)
    stage.note("new_client", member=member, served=bool(stage.wait_until(host.status)))
    stage.expect_progress()
    with stage.down("kill", member):
        host.limit_open_files(None)


def pay_across_a_wipe(stage, client):
    """One of its batches gets a receipt while the node is cut off, and goes with the disk. The client must send it again."""
    host = stage.hosts[client.member]
    with client.paying() as pay:
        pay()
        stage.expect_progress()
        with stage.isolated(client.member):
            pay(patience_s=5)
            with stage.down("wipe", client.member):
                host.wipe()
        stage.expect_progress()
        for _ in range(3):
            pay()


def pay_across_restarts(stage, client):
    """Batches are in doubt at each, and still every one must be saved once.

    The client awaits its receipts at the end, which may be a retention later. A consumer at another node keeps them until then.
    """
    keeper = stage.random.choice(stage.others(client.member))
    stage.operator.hold(keeper, "keeper", origin=client.member)
    with client.paying() as pay:
        pay()
        for trouble in 3 * (functools.partial(stage.down, "kill"), stage.without_power):
            for _ in range(stage.random.randint(50, 150)):
                pay(patience_s=0.002)
            with trouble(client.member):
                pay(patience_s=0)
            stage.expect_progress()
    stage.operator.abandon(keeper, "keeper")


def pay_with_the_command(stage):
    command = Command(stage, *stage.pick(1))
    command.submit(*AWKWARD_TEXTS)
    with concurrent.futures.ThreadPoolExecutor(6) as shells:
        list(shells.map(command.submit, ["pay 10 to B"] * 6))
    pay_across_restarts(stage, command)
    pay_across_a_wipe(stage, command)


def pay_with_the_python_library(stage):
    client = PythonLibrary(stage, *stage.pick(1))
    pay_across_restarts(stage, client)
    pay_across_a_wipe(stage, client)


def pay_with_the_cpp_library(stage):
    client = CppLibrary(stage, *stage.pick(1))
    pay_across_restarts(stage, client)
    pay_across_a_wipe(stage, client)


def read_with_the_cpp_library(stage):
    """It must go on by itself after each break. A consumer at another node keeps what it has not read."""
    member, keeper = stage.pick(2)
    stage.operator.hold(keeper, "keeper")
    with stage.operator.following(member):
        stage.expect("following", member=member)
        for trouble in (stage.down("kill", member), stage.without_power(member), stage.paused(member)):
            with trouble:
                stage.linger(1, 12)
            stage.expect("following", member=member)
        wipe(stage, member)
        stage.expect("following", member=member)
    stage.operator.abandon(keeper, "keeper")


def prove_payments(stage):
    """While as many are dead as may be, and at a node that has lost its disk."""
    member, *dead = stage.pick(1 + stage.spare())
    with stage.down("kill", *dead):
        Command(stage, member).certify()
    stage.expect_progress()
    wipe(stage, member)
    Command(stage, member).certify()


def take_every_slot(stage):
    stage.operator.crowd(*stage.pick(1))


ALL = (
    *(commit_one_stream_after_a_wipe, flood_with_connections, take_every_slot),
    *(pay_with_the_command, pay_with_the_python_library, pay_with_the_cpp_library, read_with_the_cpp_library),
    prove_payments,
)
