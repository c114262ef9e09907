"""Stories in which a guest lies on the wire while others fail. Its program is in liar/, which lists the vices."""

import contextlib
import time
from collections.abc import Iterator

from founding import RETENTION_S

from .changes import wipe
from .episodes import rewind
from .orders import pause_the_proposers
from .shipped import Command
from .stage import Stage


@contextlib.contextmanager
def lying(stage: Stage, *vices: str) -> Iterator[int]:
    """It goes on until it is removed, which it must not be able to hold off."""
    operator = stage.operator
    liar = operator.admit(as_liar=True)
    host, began = operator.guests[liar], time.time()
    stage.wait_until(lambda: all(other.next_sequence(liar) > 1 for other in stage.hosts))
    (host.home / "vices").write_text(f"{stage.random.getrandbits(32)} {' '.join(vices)}")
    stage.linger(8, 10)
    stage.expect_progress()
    yield liar
    Command(stage, *stage.pick(1)).certify()
    operator.remove(liar)
    stage.expect_progress()
    told = {vice: int(count) for vice, count in map(str.split, (host.home / "told").read_text().splitlines())}
    stage.note("lies", origin=liar, began=began, vices=vices, told=told, has_crashed=bool(host.has_crashed()))
    operator.destroy(liar)


def bears_a_lost_disk(stage: Stage) -> bool:
    """Beside the liar: docs/guarantees.md counts both as faulty."""
    voters = len(stage.members) + 1
    return 2 * (voters - voters // 3) - voters > 2


def fail_one_at_a_time(stage: Stage) -> None:
    """While one is away, a quorum may need every honest voter."""
    dead, powerless, wiped = stage.pick(3)
    with stage.down("kill", dead):
        stage.linger(3, 6)
        stage.expect_progress(dead)
    stage.expect_progress()
    with stage.without_power(powerless):
        pass
    stage.expect_progress()
    if bears_a_lost_disk(stage):
        wipe(stage, wiped)


def lie_in_any_field(stage: Stage) -> None:
    with lying(stage, "fields", "inventions"):
        fail_one_at_a_time(stage)


def relay_false_bytes(stage: Stage) -> None:
    (flooder,) = stage.pick(1)
    with lying(stage, "relay"):
        stage.operator.flood(flooder)
        stage.linger(8, 10)
        stage.operator.flood(flooder)
        fail_one_at_a_time(stage)


def call_everything_committed(stage: Stage) -> None:
    """Two members hear only each other and the liar. They may read nothing new meanwhile."""
    origin, victim = stage.pick(2)
    with lying(stage, "commits") as liar:
        with stage.isolated(origin, victim, liar):
            stage.linger(8, 10)
        stage.expect_progress()
        if bears_a_lost_disk(stage):
            wipe(stage, origin)
            rewind(stage)
            stage.expect_progress()


def spend_every_number_twice(stage: Stage) -> None:
    """Each half of the members gets its own history, and the liar's word that it is committed."""
    with lying(stage, "histories") as liar:
        stage.expect_signal(f"{liar} is forked", stage.members)
        fail_one_at_a_time(stage)


def deliver_unsigned_batches(stage: Stage) -> None:
    """In blocks that the liar has signed, and calls committed."""
    with lying(stage, "forgeries") as liar:
        stage.expect("invalid", origin=liar, present=stage.members)


def sign_false_floors(stage: Stage) -> None:
    """A consumer that never reads must keep its hold, and a wiped node must begin at the true floors."""
    (keeper,) = stage.pick(1)
    with lying(stage, "floors"):
        stage.operator.hold(keeper, "keeper")
        stage.linger(RETENTION_S + 5, RETENTION_S + 8)
        if bears_a_lost_disk(stage):
            wipe(stage, stage.random.choice(stage.others(keeper)))
        stage.operator.abandon(keeper, "keeper")


def lie_about_the_order(stage: Stage) -> None:
    with lying(stage, "order", "commits"):
        pause_the_proposers(stage)
        stage.expect_progress()
        fail_one_at_a_time(stage)


ALL = (
    *(lie_in_any_field, relay_false_bytes, call_everything_committed),
    *(spend_every_number_twice, deliver_unsigned_batches, sign_false_floors),
)
ORDERED = (lie_about_the_order,)
