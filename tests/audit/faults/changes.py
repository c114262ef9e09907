"""Stories in which the roster changes, amid faults. A guest is a member that joins and leaves within one."""


def wipe(stage, member):
    with stage.down("wipe", member):
        stage.hosts[member].wipe()
    stage.expect_progress()


def retire_a_key(stage):
    """Blocks under the old key are still retained, and two nodes must fetch them again."""
    member, other = stage.pick(2)
    stage.operator.rotate_key(member)
    wipe(stage, other)
    wipe(stage, member)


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


ALL = (retire_a_key, guests_come_and_go)
