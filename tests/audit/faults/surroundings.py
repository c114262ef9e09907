"""Stories of wall clocks that jump, paths that carry little, and links that all want."""

import signal
import time

from .floors import expect_trimming

TWO_DAYS_S = 2 * 24 * 3600
PACKET_BYTES_MIN = 1200
WEIGHT = 3
CAP_BYTES_S = 300_000


def step_the_clocks(stage):
    """Forward, no retention may end sooner. Back, no lease may last longer, and trimming must go on."""
    loner, restarted = stage.pick(2)

    def step(seconds_ahead):
        for host in stage.hosts:
            host.set_clock(seconds_ahead)
            stage.linger(0, 1)

    step(TWO_DAYS_S)
    stage.linger(3, 4)
    with stage.down("kill", restarted):
        pass
    stage.expect_progress()
    days = (time.strftime("%F", time.gmtime(time.time() + TWO_DAYS_S - ago)) for ago in (0, 3600))
    assert any(day in stage.hosts[restarted].log() for day in days), "Its log shows no step of the clock."
    with stage.isolated(loner):
        step(0)
        stage.linger(17, 20)
        stage.expect_progress(loner)
    expect_trimming(stage)


def carry_only_small_packets(stage):
    """The paths become black holes for what they have carried so far. A start must exchange its keys through them."""
    (member,), wires = stage.pick(1), stage.wires
    for each in stage.members:
        wires.send_singly(each, True)
    with stage.cut("cut", stage.members, lambda: wires.lose_large_packets(PACKET_BYTES_MIN)):
        stage.operator.flood(member)
        stage.linger(5, 8)
        stage.expect_progress()
        with stage.down("kill", member):
            stage.operator.flood(member)
        stage.expect_progress()
    for each in stage.members:
        wires.send_singly(each, False)


def share_the_links(stage):
    """Three members flood: one with more weight, one with the usual, and one with a cap."""
    flooders = heavy, light, capped = stage.pick(3)
    stage.operator.set(heavy, "weight", WEIGHT)
    with stage.hosts[capped].configured("network", f'stream_rate_max = "{CAP_BYTES_S} B/s"'):
        with stage.down("stop", capped, how=signal.SIGTERM):
            pass
        stage.expect_progress()
    for member in flooders:
        stage.operator.flood(member)
    stage.linger(8, 10)
    stage.expect("shares", heavy=heavy, light=light, weight=WEIGHT, capped=capped, cap=CAP_BYTES_S)
    for member in flooders:
        stage.operator.flood(member)
    with stage.down("stop", capped, how=signal.SIGTERM):
        stage.operator.set(heavy, "weight", 1, capped)


ALL = (step_the_clocks, carry_only_small_packets, share_the_links)
