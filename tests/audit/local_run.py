"""A whole audit on one machine: nodes, recorders, faults, and then the checker."""

import gc
import json
import random
import signal
import subprocess
import sys
import time

from checking.changes import has_spread, is_recalled
from checking.floors import has_trimmed
from checking.forks import was_told_of_fork
from checking.governance import has_late_receipt
from checking.liars import was_told_of_forgery
from checking.order import has_ordered
from checking.record import Events
from checking.removal import knows_its_end
from checking.reports import is_signalled, was_told_in_band
from checking.sharing import was_shared_by_weight
from checking.shipped import has_followed
from checking.spreading import progress
from checking.verdict import check_folder
from clients import Clients
from faults import liars
from faults.host import Host
from faults.operator import Operator
from faults.releases import begin_the_order, finish_the_upgrade, switch_a_release, upgrade_all_and_go_back
from faults.stage import Stage
from faults.wires import Wires
from founding import GUESTS, found
from journal import Journal

BUSY_LOOPS = 12


def watcher(folder):
    """Says whether the record so far meets a demand."""
    gc.disable()  # As for the verdict.
    events = Events(**json.loads((folder / "network.json").read_text()))
    judges = {
        "demand": lambda events, demand: all(holds for _, holds, _ in progress(events, demand)),
        "ordering": has_ordered,
        "roster": has_spread,
        "departure": is_recalled,
        "fork": was_told_of_fork,
        "invalid": was_told_of_forgery,
        "told": knows_its_end,
        "signal": is_signalled,
        "in_band": was_told_in_band,
        "trimming": has_trimmed,
        "late_receipt": has_late_receipt,
        "shares": was_shared_by_weight,
        "following": has_followed,
    }
    return lambda kind, demand: judges[kind](events.read(folder), demand)


def play(stage, episodes, seed):
    """Stops early if the network does not recover, since later faults might then excuse it."""
    for number, episode in enumerate(episodes):
        if not stage.expect_progress() or any(host.has_crashed() for host in stage.hosts):
            return
        stage.random.seed(f"{seed} {number}")
        stage.linger(1, 3)
        print(time.strftime("%T"), episode.__name__.replace("_", " "), flush=True)
        episode(stage)
    stage.expect_progress()


def crowd_onto(core):
    """Gives what to put before a command that is to share that core. The loops end with the audit's namespace."""
    confined = ["taskset", "--cpu-list", str(core)]
    for _ in range(BUSY_LOOPS):
        subprocess.Popen([*confined, "sh", "-c", "while :; do :; done"])
    return confined


def among_releases(episodes):
    """A member changes its release before each of the first two thirds. Then all go up, back, and up for good."""
    count = len(episodes) - len(episodes) // 3
    mixed = [each for episode in episodes[:count] for each in (switch_a_release, episode)]
    return [*mixed, upgrade_all_and_go_back, finish_the_upgrade, *episodes[count:]]


def run(build, folder, members, shuffled, last, seed, starved_core, previous=None, ordered=False):
    confined = [] if starved_core is None else crowd_onto(starved_core)
    releases = [*[previous] * bool(previous), build / "bin/tallyrun"]
    guests = GUESTS + sum(episode in liars.ALL + liars.ORDERED for episode in (*shuffled, *last))
    program, wires = releases[0], Wires(members + guests)
    found(program, folder, wires.hosts[:members])
    journal, clients = Journal(folder / "faults.jsonl"), Clients(build, folder, wires.hosts, seed)

    def release_of(member):
        return releases[member % len(releases)] if member < members else stage.hosts[0].program

    def start_host(member, is_liar=False):
        host = Host(member, folder, build, release_of(member), journal, confined, is_liar=is_liar)
        host.start()
        return host

    hosts = [start_host(member) for member in range(members)]
    if any([client.wait() for client in [clients.start(member, "enrol") for member in range(members)]]):
        sys.exit(f"The nodes did not start. Their logs are in {folder}.")

    recorders = [clients.record(member) for member in range(members)]
    stage = Stage(hosts, recorders, wires, random.Random(seed), journal, watcher(folder))
    stage.operator = Operator(stage, program, folder, start_host, clients)
    stage.releases, episodes = releases, [*stage.random.sample(shuffled, len(shuffled)), *last]
    play(stage, [*[begin_the_order] * ordered, *(among_releases(episodes) if previous else episodes)], seed)
    for recorder in recorders:
        recorder.terminate()
    for recorder in recorders:
        recorder.wait()
    for host in hosts:
        host.stop(signal.SIGTERM)
    for host in hosts:
        host.verify()
    return check_folder(folder)
