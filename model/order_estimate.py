#!/usr/bin/python3
"""Estimates how long each rule of journal/one-order.md takes from saved to ordered, in `five-continents`.

A block reaches a member after the distance, a wait that all its copies share, and up to 20 ms more. A vote takes the
distance, and up to 50 ms more. The shared wait is fitted to the measured p99 of commits. Blocks wait independently, so
a bad spell of a real network is not in here. All times are in milliseconds.

    model/order_estimate.py [SEED]
"""
import bisect
import itertools
import random
import sys
import tomllib
from collections.abc import Iterable
from pathlib import Path

SCENARIO = tomllib.loads((Path(__file__).parent.parent / "scenarios/five-continents.toml").read_text())
NETWORK = SCENARIO["network"]
REGIONS = [NETWORK["regions"].index(site["region"]) for site in SCENARIO["sites"] for _ in range(site["count"])]
QUORUM, TO_DECIDE, WEAK_QUORUM = 40, 21, 20
SLOT = 100
RIDE = 100  # how long a word waits for a block with batches
PATIENCE = 900
CUTS = 2000

Times = list[float]  # by member


def later(one: Times, other: Times) -> Times:
    return [max(pair) for pair in zip(one, other)]


class Network:
    def __init__(self, regions: list[int], wait_mean: float) -> None:
        self.regions = regions
        self.members = range(len(regions))
        self.wait_mean = wait_mean
        self.distance = [[NETWORK["rtt_ms"][a][b] / 2 for b in regions] for a in regions]
        self.samples = {region: [self.draw(regions.index(region)) for _ in range(300)] for region in set(regions)}

    def draw(self, origin: int) -> Times:
        wait = random.gammavariate(4, self.wait_mean / 4)
        held = [distance + wait + random.uniform(0, 20) for distance in self.distance[origin]]
        return later(held, self.hear(QUORUM, held))

    def hear(self, count: int, sent: Times) -> Times:
        """When each member has heard so many voters directly."""
        return [sorted(at + way + 50 * random.random() for at, way in zip(sent, ways))[count - 1]
                for ways in self.distance]

    def echo(self, seen: Times) -> Times:
        return later(seen, self.hear(QUORUM, seen))

    def commit(self, origin: int, saved: float) -> Times:
        return [saved + delay for delay in random.choice(self.samples[self.regions[origin]])]

    def commit_all(self, saved: Times) -> list[Times]:
        """Of one block of each voter: for each member, when each is committed there, the earliest first."""
        return [sorted(times) for times in zip(*map(self.commit, self.members, saved))]

    def read(self, count: int, saved: Times) -> Times:
        return [times[count - 1] for times in self.commit_all(saved)]


def percentiles(values: Iterable[float]) -> str:
    ordered = sorted(values)
    return f"{ordered[len(ordered) // 2]:5.0f} {ordered[len(ordered) * 99 // 100]:5.0f}"


def latencies(network: Network, cuts: list[tuple[float, int, float]]) -> Iterable[float]:
    """Each cut is when it was proposed, by whom, and when the last member has it decided."""
    proposed = [cut[0] for cut in cuts]
    ordered = list(itertools.accumulate((cut[2] for cut in cuts), max))
    for _ in range(20_000):
        saved = random.uniform(proposed[0], proposed[-1] - 5000)
        seen = network.commit(random.choice(network.members), saved)
        first = next(i for i in itertools.count(bisect.bisect(proposed, saved)) if proposed[i] >= seen[cuts[i][1]])
        yield max(ordered[first], *seen) - saved


def rounds(network: Network, rounds_per_leader: int, echo: bool) -> Iterable[float]:
    """A voter goes on once a quorum's blocks of the round are committed, and the leader's."""
    cuts, began = [], [0.0] * len(network.members)
    for number in range(CUTS):
        done = network.read(QUORUM, began)
        leader = random.choice(network.members)
        is_led = number % rounds_per_leader == 0
        if is_led:
            done = later(done, network.commit(leader, began[leader]))
        if echo:
            done = network.echo(done)
        if is_led:
            cuts.append((began[leader], leader, max(network.read(TO_DECIDE, done))))
        began = done
    return latencies(network, cuts)


def decide(network: Network, seen: Times, echo: bool, ride: float) -> float:
    ready = network.echo(seen) if echo else seen
    return max(network.read(TO_DECIDE, [at + random.uniform(0, ride) for at in ready]))


def slots(network: Network, rota: list[int], echo: bool = True, ride: int = RIDE, slot: int = SLOT) -> Iterable[float]:
    cuts, seen = [], [0.0] * len(network.members)
    for number in range(CUTS):
        proposer = random.choice(rota)
        seen = later(seen, network.commit(proposer, number * slot))
        cuts.append((float(number * slot), proposer, decide(network, seen, echo, ride)))
    return latencies(network, cuts)


def direct(network: Network) -> Iterable[float]:
    """A consensus beside the streams: a proposal and two votes, each sent straight to everybody."""
    cuts = []
    for number in range(CUTS):
        proposer = random.choice(network.members)
        heard = [number * SLOT + way + random.uniform(0, 50) for way in network.distance[proposer]]
        cuts.append((float(number * SLOT), proposer, max(network.hear(QUORUM, network.hear(QUORUM, heard)))))
    return latencies(network, cuts)


def pauses(network: Network, rota: list[int]) -> Iterable[float]:
    """Between the last cut of a term whose next proposer is dead, and the first of the next term."""
    for _ in range(500):
        seen = network.commit(random.choice(rota), 0)
        opener = random.choice(network.members)
        left = network.read(QUORUM, [at + PATIENCE for at in network.hear(QUORUM, seen)])
        yield decide(network, network.commit(opener, left[opener]), True, 0) - decide(network, seen, True, RIDE)


def central(network: Network) -> list[int]:
    reach = [sorted(ways)[QUORUM - 1] for ways in network.distance]
    return sorted(network.members, key=lambda member: reach[member])[:WEAK_QUORUM]


def commits(network: Network) -> Iterable[float]:
    return (max(network.commit(random.choice(network.members), 0)) for _ in range(20_000))


def main() -> None:
    random.seed(int(sys.argv[1]) if len(sys.argv) > 1 else 1)
    print("  p50   p99")
    for load, wait_mean in ("half load, measured p99 395", 44), ("saturated, measured p99 503", 96):
        network = Network(REGIONS, wait_mean)
        everybody, near = list(network.members), central(network)
        print(load)
        for name, values in {
            "a commit": commits(network),
            "rounds, a leader in every second, no echo": rounds(network, 2, echo=False),
            "rounds, a leader in every second": rounds(network, 2, echo=True),
            "rounds, a leader in each, no echo": rounds(network, 1, echo=False),
            "rounds, a leader in each": rounds(network, 1, echo=True),
            "slots, the central third proposes": slots(network, near),
            "the same, no echo": slots(network, near, echo=False),
            "the same, all propose": slots(network, everybody),
            "the same, words wait for no batch": slots(network, near, ride=0),
            "the same, slots of 200 ms": slots(network, near, slot=200),
            "direct messages": direct(network),
            "the pause when a proposer dies": pauses(network, near),
        }.items():
            print(percentiles(values), name)
    network = Network([region for region in REGIONS if region != 0], 112)
    print("without Europe, measured p99 620")
    print(percentiles(commits(network)), "a commit")
    print(percentiles(slots(network, central(network))), "slots, the central third proposes")
    print(percentiles(pauses(network, central(network))), "the pause")


if __name__ == "__main__":
    main()
