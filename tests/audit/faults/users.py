"""Stories of what other programs do at a node's API: the shipped clients, a thrifty consumer, and strangers."""

import concurrent.futures

from founding import API_PORT, PEER_PORT

from .changes import wipe
from .shipped import Command, Library

OPEN_FILES = 1024
AWKWARD_TEXTS = ('[{"amount":"1,000"}]', "status", "[a,b]", " two  spaces ", '"quoted"', "a\\b")


def commit_one_stream_after_a_wipe(stage):
    """The commit says nothing of the other streams, so their loss must still be reported."""
    (member, origin), operator = stage.pick(2), stage.operator
    operator.hold(member, "thrifty")
    wipe(stage, member)
    operator.hold(member, "thrifty", origin=origin)
    operator.resume(member, "thrifty")
    operator.hold(member, "thrifty", ahead=True)
    operator.abandon(member, "thrifty")


def flood_with_connections(stage):
    """A stranger opens more of them than the node may have files, and says nothing. Then new clients must be served."""
    (member,) = stage.pick(1)
    host = stage.hosts[member]
    with stage.down("kill", member):
        host.limit_open_files(OPEN_FILES)
    stage.expect_progress()
    for port in (PEER_PORT, API_PORT):
        with stage.fault("connections", [member], lambda: stage.wires.besiege(member, port, 2 * OPEN_FILES), stage.wires.hang_up):
            stage.linger(6, 8)
    stage.note("new_client", member=member, served=bool(stage.wait_until(host.status)))
    stage.expect_progress()
    with stage.down("kill", member):
        host.limit_open_files(None)


def pay_across_a_wipe(stage, client):
    """One of its batches gets a receipt while the node is cut off, and goes with the disk."""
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


def pay_with_the_command(stage):
    command = Command(stage, *stage.pick(1))
    command.submit(*AWKWARD_TEXTS)
    with concurrent.futures.ThreadPoolExecutor(6) as shells:
        list(shells.map(command.submit, ["pay 10 to B"] * 6))
    pay_across_a_wipe(stage, command)


def pay_with_the_library(stage):
    pay_across_a_wipe(stage, Library(stage, *stage.pick(1)))


ALL = (commit_one_stream_after_a_wipe, flood_with_connections, pay_with_the_command, pay_with_the_library)
