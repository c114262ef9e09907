"""Stories in which members run different releases, and the governors turn on what the newer one allows."""

import pathlib
import signal

from .stage import Stage


def begin_the_order(stage: Stage) -> None:
    """Under load. From now on, progress is also due of the order."""
    stage.operator.begin_order()
    stage.is_ordered = True


def switch(stage: Stage, member: int) -> None:
    """To the other release, on the same disk, after a stop, a crash or a loss of power."""
    host = stage.hosts[member]
    outages = (
        lambda: stage.down("stop", member, how=signal.SIGTERM),
        lambda: stage.down("kill", member),
        lambda: stage.without_power(member),
    )
    with stage.random.choice(outages)():
        host.program = stage.releases[host.program == stage.releases[0]]


def switch_a_release(stage: Stage) -> None:
    """Both releases stay in the network."""
    programs = [host.program for host in stage.hosts]
    switch(stage, stage.random.choice([member for member in stage.members if programs.count(programs[member]) > 1]))


def switch_all(stage: Stage, program: pathlib.Path) -> None:
    for host in stage.hosts:
        if host.program != program:
            switch(stage, host.member)
            stage.expect_progress()


def upgrade_all_and_go_back(stage: Stage) -> None:
    """What a release does only once all run it must not keep anybody from going back."""
    switch_all(stage, stage.releases[-1])
    stage.linger(5, 8)
    switch_all(stage, stage.releases[0])


def finish_the_upgrade(stage: Stage) -> None:
    switch_all(stage, stage.releases[-1])
    stage.operator.raise_feature_level(stage.releases[-1])
