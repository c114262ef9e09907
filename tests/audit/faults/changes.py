"""Stories in which the roster changes, amid faults. A guest is a member that joins and leaves within one."""

import time

from founding import GOVERNORS, RETENTION_S


def wipe(stage, member):
    with stage.down("wipe", member):
        stage.hosts[member].wipe()
    stage.expect_progress()


def retire_a_key(stage):
    """Blocks under the old key are still retained, and two nodes must fetch them again."""
    member, other = stage.pick(2)
    stage.operator.begin_rotation(member)
    stage.operator.finish_rotation(member)
    wipe(stage, other)
    wipe(stage, member)


def rotate_a_key_while_down(stage):
    """The member comes back with neither the new roster nor a key that the others still list."""
    (member,) = stage.pick(1)
    with stage.hosts[member].stale_roster_file():
        with stage.down("kill", member):
            stage.operator.begin_rotation(member, member)
        is_back = stage.expect_progress()
    if is_back:
        stage.operator.finish_rotation(member)


def expect_stream(stage, guest, state):
    stage.expect("departure", origin=guest, state=state, present=stage.members + list(stage.operator.guests))


def lose_a_guest(stage, guest):
    """It dies when only one member hears it, and is removed while another is paused."""
    friend, sleeper = stage.pick(2)
    with stage.cut("cut", [guest], lambda: stage.wires.cut([guest], stage.others(friend))):
        stage.linger(0.3, 2)
        stage.operator.destroy(guest)
    with stage.paused(sleeper):
        stage.operator.remove(guest, sleeper)
    expect_stream(stage, guest, "open")


def guests_come_and_go(stage):
    """The first guest's stream must reach a wiped node and a new one, end where it is closed, and stay until it is trimmed."""
    first = stage.operator.admit()
    stage.expect_progress()
    stage.linger(5, 25)  # At times its stream has been trimmed, and at times not.
    lose_a_guest(stage, first)
    wipe(stage, *stage.pick(1))
    second = stage.operator.admit()
    expect_stream(stage, first, "open")
    stage.operator.close(first)
    with stage.without_power(*stage.members):
        pass
    stage.expect_progress()
    wipe(stage, *stage.pick(1))
    expect_stream(stage, first, "closed")
    stage.operator.close(first, trim=True)
    expect_stream(stage, first, "trimmed")
    lose_a_guest(stage, second)
    wipe(stage, *stage.pick(1))
    expect_stream(stage, second, "open")


def leave_under_load(stage):
    """The guest has saved what only one member hears, and loses power while it hands over."""
    guest = stage.operator.admit()
    stage.linger(2, 3)
    stage.operator.flood(guest)
    stage.linger(6, 8)
    friend, sleeper = stage.pick(2)
    with stage.cut("cut", [guest], lambda: stage.wires.cut([guest], stage.others(friend))):
        with stage.paused(sleeper):
            stage.operator.leave(guest, sleeper)
            stage.expect_signal("leaving", [guest])
            stage.operator.restart(guest)
    stage.operator.release(guest)
    stage.linger(0, 2)
    with stage.paused(sleeper):  # So that the start takes a while, in which the producers repeat saved batches.
        stage.operator.restart(guest)
        stage.linger(3, 4)
    stage.operator.destroy(guest, "kill")
    expect_stream(stage, guest, "closed")


def close_behind(stage, guest):
    """It must learn of the end, and know it still after a power loss."""
    stage.expect_signal("removed", [guest])
    stage.expect("departure", origin=guest, state="open", present=stage.members)
    stage.operator.close(guest)
    stage.expect("told", origin=guest)
    stage.operator.restart(guest)
    stage.expect("told", origin=guest)
    stage.operator.destroy(guest, "kill")


def expel_under_load(stage):
    """One guest hears of its expulsion at once. Another is cut off, and goes on saving for as long as it may."""
    guest = stage.operator.admit()
    stage.linger(2, 3)
    stage.operator.flood(guest)
    stage.linger(6, 8)
    stage.operator.remove(guest)
    close_behind(stage, guest)
    guest = stage.operator.admit()
    stage.linger(4, 6)
    with stage.isolated(guest):
        stage.operator.remove(guest)
        stage.linger(17, 19)
    close_behind(stage, guest)


def lengthen_the_retention(stage):
    stage.operator.set_retention(2 * RETENTION_S)
    with stage.without_power(*stage.pick(2)):
        stage.linger(1, 3)
    stage.linger(2 * RETENTION_S - 3, 2 * RETENTION_S)
    stage.operator.set_retention(RETENTION_S)


def offer_forged_rosters(stage):
    forger, (victim,) = stage.operator.forger(), stage.pick(1)
    name, key = f"member{victim}", forger.run("keygen", "thief.key")
    weight, new_key = ("set", name, "--weight", "2"), ("set", name, "--key", key)
    bystander, quorum = f"member{stage.others(victim)[0]}/member", GOVERNORS[:2]
    forgeries = {
        "one governor": ([weight], GOVERNORS[:1]),
        "one governor twice": ([weight], GOVERNORS[:1] * 2),
        "one governor and a member": ([weight], (GOVERNORS[0], f"{name}/member")),
        "all members but one": ([weight], [f"member{member}/member" for member in stage.others(victim)]),
        "a new key without its member": ([new_key], (*quorum, bystander)),
        "a new producer without its member": ([("add-producer", name, "thief", "--key", key)], quorum),
        "a lost key without the recovery quorum": ([new_key, ("lost-key", name)], quorum),
        "other governors without the recovery quorum": ([("set-governors", f"--governor=thief={key}")], quorum),
    }
    for flaw, (commands, signers) in forgeries.items():
        forger.propose(*commands)
        forger.sign(*signers)
        forger.offer(*stage.pick(1), flaw)
    forger.propose(weight)
    forger.sign(*quorum)
    forger.proposal.write_text(forger.proposal.read_text().replace("weight = 2", "weight = 3"))
    forger.offer(victim, "edited after signing")


def undo_a_revocation(stage):
    """Two governors also sign a stale copy, for a member that is cut off. It is in force nowhere, and every node says that it has lost."""
    forger, (victim, loner) = stage.operator.forger(), stage.pick(2)
    with stage.isolated(loner):
        stage.operator.revoke(victim, "skipping", loner)
        forger.offer(victim, "outdated", forger.roster)
        forger.propose(("set", f"member{victim}", "--weight", "2"))
        forger.ask_honest_governors()
        forger.sign(*GOVERNORS[:2])
        forger.offer(loner, "cut off")
    stage.operator.spread("reunion", None)
    with stage.without_power(victim):
        pass
    stage.expect_progress()
    for member in stage.members:
        forger.offer(member, "rival")


def complete_a_replaced_proposal(stage):
    """One governor had signed a member's removal. A second signs it after its replacement, and every node is offered it."""
    forger, (victim, other) = stage.operator.forger(), stage.pick(2)
    forger.propose(("remove", f"member{victim}"))
    forger.sign(GOVERNORS[2])
    stage.operator.replace(forger.proposal)
    forger.sign(GOVERNORS[0])
    with stage.without_power(victim):
        pass
    wipe(stage, other)
    for member in stage.members:
        forger.offer(member, "void")
    stage.linger(3, 4)


def expect_a_fork(stage, guest, evidence):
    """Everybody is told, the other streams go on, and the evidence outlasts the power."""
    stage.expect_signal(f"{guest} is forked", stage.members)
    stage.expect("fork", origin=guest, present=stage.members, evidence=evidence)
    stage.expect_progress()
    with stage.without_power(*stage.members):
        pass
    stage.expect_signal(f"{guest} is forked", stage.members)


ALL = (
    *(retire_a_key, guests_come_and_go, leave_under_load, expel_under_load),
    *(lengthen_the_retention, offer_forged_rosters, undo_a_revocation),
    *(complete_a_replaced_proposal, rotate_a_key_while_down),
)
