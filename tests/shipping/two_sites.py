"""A network in which the first member has a second site."""

import shutil
import signal
import tomllib

from network import PROGRAM, eventually, lay_out, run, start


def peer_address(member):
    return tomllib.loads(member.config.read_text())["network"]["listen"]


def lay_out_two_sites(test, *options, first_host="127.0.0.1"):
    """Returns both nodes of that member, and then the three others. The second is not started."""
    first, *others = members = start(lay_out(test, 4, *options))
    (second,) = lay_out(test, 1)
    network, version = first.home.parent, first.node.status().roster_version
    first_site = peer_address(first).replace("127.0.0.1", first_host)
    sites = "--address", first_site, "--address", peer_address(second)
    run(PROGRAM, "roster", "set", "node0", *sites, cwd=network)
    run(PROGRAM, "roster", "sign", "--yes", "--key", *network.glob("governors/*.key"), cwd=network)
    run(PROGRAM, "roster", "apply", "--config", first.config, cwd=network)
    eventually(lambda: all(member.node.status().roster_version > version for member in members), "the roster")
    if first_site != peer_address(first):
        first.stop(signal.SIGTERM)
        first.config.write_text(first.config.read_text().replace(peer_address(first), first_site))
        start([first])
    shutil.copy(network / "roster.toml", second.home.parent)
    shutil.copy(first.home / "member.key", second.home)
    shutil.rmtree(second.home / "data")
    return first, second, *others
