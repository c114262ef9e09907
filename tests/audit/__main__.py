"""A black-box audit of Tallyrun's promises. README.md in this folder explains it."""

import argparse
import asyncio
import os
import pathlib
import shutil
import sys
import tempfile

import local_run
from checking.verdict import check_folder
from faults import changes, disks, episodes, floors, footholds, holders, liars, offices, orders, outsiders, standbys, starts
from faults import surroundings, users, wires
from founding import found, invite, sign
from journal import Journal

SKIPPED = 77
IN_ORDER = (
    *(episodes.LAST + starts.ALL + changes.ALL + floors.ALL + holders.ALL + disks.ALL + users.ALL),
    *(offices.ALL + surroundings.ALL + outsiders.ALL + standbys.ALL + footholds.ALL + liars.ALL + floors.LAST),
)


def path(text):
    return pathlib.Path(text).resolve()


def run(options):
    if reason := wires.why_not_isolated():
        print(f"Skipped: the audit needs user and network namespaces, tc and nft. ({reason})")
        return SKIPPED
    shuffled, last = (episodes.SHORT, ()) if options.short else (episodes.LONG, IN_ORDER)
    if options.ordered and not options.short:
        shuffled, last = shuffled + orders.ALL, last + liars.ORDERED
    part, parts = options.part
    shuffled, last = shuffled[part - 1 :: parts], last[part - 1 :: parts]
    if options.only:
        by_name = {episode.__name__: episode for episode in episodes.LONG + IN_ORDER + orders.ALL + liars.ORDERED}
        shuffled, last = [by_name[name] for name in options.only], ()
    scratch = path(tempfile.mkdtemp(prefix="tallyrun-audit-"))
    folder = options.keep or scratch / "run"
    members = options.members or 5 + options.seed % 4
    print(f"Seed {options.seed}, {members} members, recorded in {folder}", flush=True)
    kept = local_run.run(options.build, folder, members, shuffled, last, options.seed, options.starve, options.previous, options.ordered)
    if kept or options.keep:
        shutil.rmtree(scratch, ignore_errors=True)
    return 0 if kept else 1


def client(options):
    os.environ.setdefault("GRPC_VERBOSITY", "NONE")  # It would log each time that the stranger is turned away.
    sys.path.append(str(options.build / "audit"))  # The generated stubs.
    from recording import crowd, errands, recorder

    journal = Journal(options.folder / f"member{options.member}.jsonl", member=options.member)
    target = options.folder, options.member, options.address, journal
    if options.command == "enrol":
        asyncio.run(recorder.enrol(*target))
    elif options.command == "offer":
        asyncio.run(recorder.offer(*target, options.roster, options.flaw))
    elif options.command == "hold":
        asyncio.run(errands.hold(*target, options.consumer, options.origin))
    elif options.command == "resume":
        asyncio.run(errands.resume(*target, options.consumer))
    elif options.command == "reread":
        asyncio.run(errands.reread(*target, options.origin))
    elif options.command == "follow":
        asyncio.run(errands.follow(*target, options.build / "audit/follow", options.nodes or options.address))
    elif options.command == "crowd":
        asyncio.run(crowd.crowd(*target))
    else:
        asyncio.run(recorder.record(*target, options.seed))


def found_network(options):
    found(options.build / "bin/tallyrun", options.folder, options.hosts, options.data)


def invite_guest(options):
    invite(options.build / "bin/tallyrun", options.folder, options.member, options.host, options.data)
    sign(options.build / "bin/tallyrun", options.folder)


def check(options):
    return 0 if check_folder(options.folder, options.skew) else 1


def parse():
    parser = argparse.ArgumentParser(prog="tests/audit", description=__doc__)
    parser.add_argument("--build", type=path, default="build")
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name, action, text, with_folder=True):
        subparser = commands.add_parser(name, help=text)
        subparser.set_defaults(action=action)
        if with_folder:
            subparser.add_argument("folder", type=path, help="the network's files and journals")
        return subparser.add_argument

    add = command("run", run, "do everything on this machine", with_folder=False)
    add("--seed", type=int, default=1)
    add("--members", type=int, help="by default 5 to 8, by the seed")
    add("--short", action="store_true", help="play four episodes only")
    add("--part", type=int, nargs=2, default=(1, 1), metavar=("I", "N"), help="play the I-th of N shares of the episodes")
    add("--only", nargs="+", metavar="EPISODE", help="play these, by their functions' names in faults/")
    add("--ordered", action="store_true", help="the governors turn the one order on, as soon as all have it")
    add("--previous", type=path, metavar="PROGRAM", help="the release before founds the network, and members go to and fro")
    add("--starve", type=int, metavar="CORE", help="the nodes share that one core with twelve busy loops")
    add("--keep", type=path, metavar="FOLDER", help="record there; by default only failures stay")

    add = command("found", found_network, "make keys and configurations for separate machines")
    add("hosts", nargs="+")
    add("--data", required=True, help="the data directory on each host")

    add = command("invite", invite_guest, "add a guest to the roster's file")
    add("host")
    add("--member", type=int, required=True, help="the next number that is free")
    add("--data", required=True, help="the data directory on that host")

    clients = {
        "enrol": "create a node's consumers",
        "record": "load a node until SIGTERM",
        "offer": "hand a node a roster",
        "hold": "commit a consumer that never reads",
        "resume": "see where a consumer would go on",
        "reread": "read all that a node retains of one stream",
        "follow": "read with the C++ client until SIGTERM",
        "crowd": "open more calls, and send larger requests, than a client may",
    }
    for name, text in clients.items():
        add = command(name, client, text)
        add("--member", type=int, required=True)
        add("--address", required=True, help="its API, as HOST:PORT")
        add("--seed", type=int, default=1)
        if name == "offer":
            add("--roster", type=path, required=True)
            add("--flaw", help="what is wrong with it, if anything")
        elif name == "hold":
            add("--consumer", required=True)
            add("--origin", type=int, help="name only this stream")
        elif name == "resume":
            add("--consumer", required=True)
        elif name == "follow":
            add("--nodes", help="the member's nodes, with commas between them, in place of that address")
        elif name == "reread":
            add("--origin", type=int, required=True)

    add = command("check", check, "judge the journals in a folder")
    add("--skew", type=float, default=0, help="seconds by which the journals' clocks may differ")
    return parser.parse_args()


options = parse()
sys.exit(options.action(options))
