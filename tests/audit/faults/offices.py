"""Stories in which addresses, voters, governors, producers and lost keys change, while all go on."""

import signal

from founding import GOVERNORS, PEER_PORT

from .changes import wipe
from .floors import expect_trimming
from .shipped import Command


def move_a_member(stage):
    """And back, while another is dead."""
    member, absent = stage.pick(2)

    def move(port, *absent):
        stage.operator.set(member, "address", f"{stage.wires.hosts[member]}:{port}", member, *absent)
        with stage.down("stop", member, how=signal.SIGTERM):
            pass
        stage.expect_progress(*absent)

    move(PEER_PORT + 100)
    with stage.down("kill", absent):
        move(PEER_PORT, absent)


def change_the_voters(stage):
    """The floors that it has signed must still serve a wiped node."""
    voter, other = stage.pick(2)
    stage.operator.set(voter, "voter", "no")
    wipe(stage, other)
    expect_trimming(stage)
    stage.operator.set(voter, "voter", "yes")
    expect_trimming(stage)


def change_the_governors(stage):
    *staying, leaver = GOVERNORS
    (member,), operator, governors = stage.pick(1), stage.operator, (*staying, "dee")
    operator.set_governors(governors, signers=GOVERNORS)
    forger = operator.forger()
    forger.propose(("set", f"member{member}", "--weight", "2"))
    forger.sign(staying[0], leaver)
    forger.offer(member, "a former governor")
    stage.expect_progress()
    operator.set_governors(GOVERNORS, signers=governors)


def add_a_producer(stage):
    (member,) = stage.pick(1)
    stage.operator.add_producer(member, "added")
    Command(stage, member, "added").submit("the first payment of a new producer")


def replace_a_lost_key(stage):
    """The old one is retired at another member's node, and a wiped node must get the blocks under both."""
    member, other = stage.pick(2)
    with stage.down("kill", member):
        stage.operator.replace_lost_key(member)
    stage.expect_progress()
    stage.operator.retire_keys(member, at=other)
    wipe(stage, other)


ALL = (move_a_member, change_the_voters, change_the_governors, add_a_producer, replace_a_lost_key)
