"""A whole audit on one machine: nodes, recorders, faults, and then the checker."""

import json
import random
import signal
import subprocess
import sys
import time

from checking.record import Events
from checking.spreading import progress
from checking.verdict import check_folder
from faults.host import Host
from faults.stage import Stage
from faults.wires import Wires
from founding import API_PORT, found
from journal import Journal


def start_clients(command, build, folder, wires, *more):
    return [
        subprocess.Popen(
            [sys.executable, sys.argv[0], "--build", build, command, folder, *more]
            + ["--member", str(member), "--address", f"{host}:{API_PORT}"]
        )
        for member, host in enumerate(wires.hosts)
    ]


def progress_watcher(folder):
    events = Events(**json.loads((folder / "network.json").read_text()))
    return lambda demand: all(holds for _, holds, _ in progress(events.read(folder), demand))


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


def run(build, folder, members, episodes, seed):
    program, wires = build / "bin/tallyrun", Wires(members)
    found(program, folder, wires.hosts)
    journal = Journal(folder / "faults.jsonl")
    undo_library = build / "audit/libaudit_undo_log.so"
    hosts = [Host(member, folder, program, undo_library, journal) for member in range(members)]
    for host in hosts:
        host.start()
    if any([client.wait() for client in start_clients("enrol", build, folder, wires)]):
        sys.exit(f"The nodes did not start. Their logs are in {folder}.")

    recorders = start_clients("record", build, folder, wires, "--seed", str(seed))
    stage = Stage(hosts, wires, random.Random(seed), journal, progress_watcher(folder))
    play(stage, stage.random.sample(episodes, len(episodes)), seed)
    for recorder in recorders:
        recorder.terminate()
    for recorder in recorders:
        recorder.wait()
    for host in hosts:
        host.stop(signal.SIGTERM)
    for host in hosts:
        host.verify()
    return check_folder(folder)
