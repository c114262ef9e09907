"""The network's governors and operators, who change the roster by the steps of docs/membership.md."""

import signal
import subprocess
import time
import tomllib

from founding import invite, run_in, sign

from .forger import Forger


class Operator:
    def __init__(self, stage, program, folder, start_host, start_client):
        self._stage, self._program, self._folder = stage, program, folder
        self._start_host, self._start_client = start_host, start_client
        self._clients, self._next_guest = {}, len(stage.members)
        self.guests = {}

    def _run(self, *arguments):
        return run_in(self._folder, self._program, *arguments)

    def _insist(self, host, *arguments):
        """A node that is starting, or misses a member, may refuse for a while."""
        if not self._stage.wait_until(lambda: host.ask("roster", *arguments).returncode == 0):
            print(f"member{host.member} refuses {arguments}:", host.ask("roster", *arguments).stderr)

    def apply(self, change, origin, *absent, **details):
        """Signs the proposal, gives it to one node, and waits until all have it."""
        sign(self._program, self._folder)
        self.spread(change, origin, *absent, **details)

    def spread(self, change, origin, *absent, **details):
        began = time.time()
        version = tomllib.loads((self._folder / "roster.toml").read_text())["version"]
        present = self._stage.others(*absent)
        self._insist(self._stage.hosts[self._stage.random.choice(present)], "apply")
        self._stage.expect("roster", began=began, change=change, origin=origin, version=version, present=present, **details)

    def admit(self):
        guest, self._next_guest = self._next_guest, self._next_guest + 1
        invite(self._program, self._folder, guest, self._stage.wires.hosts[guest])
        self.apply("add", guest)
        host = self.guests[guest] = self._start_host(guest)
        self._clients[guest] = self._start_client(guest)
        self._stage.wait_until(lambda: host.status().get("ready"))
        return guest

    def flood(self, guest):
        self._clients[guest].send_signal(signal.SIGUSR2)

    def restart(self, guest):
        """After a power loss."""
        host = self.guests[guest]
        with self._stage.fault("power_loss", [guest], host.stop, host.start):
            host.drop_unsynced(self._stage.random)

    def destroy(self, guest, kind="wipe"):
        with self._stage.fault(kind, [guest], self.guests.pop(guest).stop, lambda: None):
            pass
        client = self._clients.pop(guest)
        client.terminate()
        client.wait()

    def remove(self, guest, *absent):
        self._run("roster", "remove", f"member{guest}")
        self.apply("remove", guest, *absent)

    def leave(self, guest, *absent):
        self._run("roster", "leave", f"member{guest}")
        self.apply("leave", guest, *absent)

    def release(self, guest):
        """At the first moment at which the command allows it."""
        self._insist(self._stage.random.choice(self._stage.hosts), "release", f"member{guest}")
        self.apply("release", guest)

    def set_retention(self, seconds):
        self._run("roster", "set-retention", f"{seconds} s")
        self.apply("retention", None, seconds=seconds)

    def revoke(self, member, producer, *absent):
        self._run("roster", "revoke-producer", f"member{member}", producer)
        entry = tomllib.loads((self._folder / "proposal.toml").read_text())["member"][member]
        (number,) = (listed["id"] for listed in entry["producer"] if listed["name"] == producer)
        self.apply("revoke", member, *absent, producer=number)

    def forger(self):
        return Forger(self._stage, self._program, self._folder, self._start_client)

    def close(self, guest, trim=False):
        host = self._stage.random.choice(self._stage.hosts)
        self._insist(host, "close", f"member{guest}", *["--trim"] * trim)
        self.apply("trim" if trim else "close", guest)

    def rotate_key(self, member):
        host, home = self._stage.hosts[member], self._folder / f"member{member}"
        self._run("member", "rotate-key", "--config", home / "node.toml")
        self.apply("key", member)
        finish = (self._program, "member", "finish-rotation", "--config", home / "node.toml")
        self._stage.wait_until(lambda: subprocess.run(finish, capture_output=True).returncode == 0)
        self._insist(host, "retire-keys", home.name)
        self.apply("retire", member)
