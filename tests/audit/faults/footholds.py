"""Stories in which a node with an empty disk goes on from a foothold, and fetches its older log afterwards."""

import contextlib
import re
import time
from collections.abc import Iterator

from .changes import wipe
from .stage import Stage

BLOCKS = 400  # Members offer a foothold that is 128 to 256 blocks old.


def footholds_taken(stage: Stage, member: int) -> list[int]:
    return [int(first) for first in re.findall(r"the log goes on from batch (\d+)", stage.hosts[member].log())]


@contextlib.contextmanager
def long_log(stage: Stage) -> Iterator[int]:
    """A consumer at another node keeps it. In the end its origin must serve all of it again."""
    (member, keeper), operator = stage.pick(2), stage.operator
    host = stage.hosts[member]
    operator.hold(keeper, "keeper", origin=member)
    kept_from, before = stage.hosts[keeper].next_sequence(member), len(footholds_taken(stage, member))
    operator.flood(member)
    stage.linger(8, 10)
    operator.flood(member)
    height = host.height(member)
    stage.wait_until(lambda: host.height(member) > height + BLOCKS)
    yield member
    stage.expect_progress()
    began = time.time()
    operator.read_again(member, member)
    taken = footholds_taken(stage, member)[before:]
    stage.note("foothold", member=member, began=began, kept_from=kept_from, taken=taken)
    operator.abandon(keeper, "keeper")


def wipe_until_the_foothold(stage: Stage, member: int) -> None:
    """Returns while the hole is still open."""
    before = len(footholds_taken(stage, member))
    with stage.down("wipe", member):
        stage.hosts[member].wipe()
    stage.wait_until(lambda: len(footholds_taken(stage, member)) > before)


def fail_before_the_hole_is_filled(stage: Stage) -> None:
    """It loses power, is killed, and at last loses its disk once more."""
    with long_log(stage) as member:
        wipe_until_the_foothold(stage, member)
        for trouble in (stage.without_power(member), stage.down("kill", member), stage.without_power(member)):
            with trouble:
                pass
            stage.linger(0.5, 3)
        stage.expect_progress()
        wipe(stage, member)


def go_back_to_a_copy_with_a_hole(stage: Stage) -> None:
    """Another member is dead from the foothold on, so the quorum has little to spare."""
    with long_log(stage) as member:
        wipe_until_the_foothold(stage, member)
        copied_at = time.time()
        stage.hosts[member].copy_disk()
        with stage.down("kill", absent := stage.random.choice(stage.others(member))):
            stage.expect_progress(absent)
        stage.expect_progress()
        with stage.down("rewind", member, copied_at=copied_at):
            stage.hosts[member].rewind()
        stage.copied_at.pop(member, None)


ALL = (fail_before_the_hole_is_filled, go_back_to_a_copy_with_a_hole)
