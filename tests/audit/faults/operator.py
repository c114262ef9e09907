"""The network's governors and operators, who change the roster by the steps of docs/membership.md."""

import contextlib
import json
import re
import signal
import subprocess
import time
import tomllib

from founding import GOVERNORS, invite, run_in, sign

from .forger import Forger


class Operator:
    def __init__(self, stage, program, folder, start_host, clients):
        self._stage, self._program, self._folder = stage, program, folder
        self._start_host, self._clients = start_host, clients
        self._recorders, self._next_guest = {}, len(stage.members)
        self.guests, self._revoked = {}, {}

    def _run(self, *arguments):
        return run_in(self._folder, self._program, *arguments)

    def _insist(self, host, *arguments, command="roster"):
        """A node that is starting, or misses a member, may refuse for a while."""
        self._repeat(lambda: host.ask(command, *arguments))

    def _repeat(self, run):
        """Until it succeeds. The record keeps each kind of refusal, and a step that never does is a failure."""
        began, refusals = time.time(), set()

        def succeeds():
            answer = run()
            refusals.update([answer.stderr] if answer.returncode else [])
            return answer.returncode == 0

        self._stage.note("order", began=began, done=self._stage.wait_until(succeeds), refusals=sorted(refusals))

    def apply(self, change, origin, *absent, signers=GOVERNORS[:2], **details):
        """Signs the proposal, gives it to one node, and waits until all have it."""
        sign(self._program, self._folder, signers)
        self.spread(change, origin, *absent, **details)

    def spread(self, change, origin, *absent, **details):
        began = time.time()
        version = tomllib.loads((self._folder / "roster.toml").read_text())["version"]
        present = self._stage.others(*absent)
        self._insist(self._stage.hosts[self._stage.random.choice(present)], "apply")
        self._stage.expect("roster", began=began, change=change, origin=origin, version=version, present=present, **details)

    def admit(self, as_liar=False):
        guest, self._next_guest = self._next_guest, self._next_guest + 1
        invite(self._program, self._folder, guest, self._stage.wires.hosts[guest])
        if as_liar:
            self._stage.note("liar", origin=guest)
        self.apply("add", guest)
        host = self.guests[guest] = self._start_host(guest, as_liar)
        self._recorders[guest] = self._clients.record(guest)
        self._stage.wait_until(lambda: host.status().get("ready"))
        return guest

    def flood(self, member):
        """Turns it on or off."""
        (self._recorders.get(member) or self._stage.recorders[member]).send_signal(signal.SIGUSR2)

    def restart(self, guest):
        """After a power loss."""
        host = self.guests[guest]
        with self._stage.fault("power_loss", [guest], host.stop, host.start):
            host.drop_unsynced(self._stage.random)

    def destroy(self, guest, kind="wipe"):
        with self._stage.fault(kind, [guest], self.guests.pop(guest).stop, lambda: None):
            pass
        client = self._recorders.pop(guest)
        client.terminate()
        client.wait()

    def remove(self, guest, *absent):
        self._run("roster", "remove", f"member{guest}")
        self.apply("remove", guest, *absent)

    def leave(self, guest, *absent):
        self._run("roster", "leave", f"member{guest}")
        self.apply("leave", guest, *absent)

    def propose_release(self, guest):
        """At the first moment at which the command allows it."""
        self._insist(self._stage.random.choice(self._stage.hosts), "release", f"member{guest}")

    def release(self, guest):
        self.propose_release(guest)
        self.apply("release", guest)

    def declare_current(self, member):
        self._insist(self._stage.hosts[member], command="declare-current")

    def set_retention(self, seconds):
        self._run("roster", "set-retention", f"{seconds} s")
        self.apply("retention", None, seconds=seconds)

    def begin_order(self):
        self._insist(self._stage.random.choice(self._stage.hosts), "begin-order")
        self.apply("order", None)

    def resume_order(self, member):
        self._insist(self._stage.hosts[member], "resume-order")
        self.apply("resume", None, signers=GOVERNORS)

    def suspend(self, guest, verb):
        """Or `reinstate`."""
        self._run("roster", verb, f"member{guest}")
        self.apply(verb, guest)

    def raise_feature_level(self, program):
        """To that program's, which the governors use from now on."""
        def level():
            return re.search(r"feature level (\d+)", self._run("--version"))[1]

        before, self._program = level(), program
        if level() != before:
            self._run("roster", "set-feature-level", level())
            self.apply("level", None)

    def id_of(self, member, producer):
        entry = tomllib.loads((self._folder / "roster.toml").read_text())["member"][member]
        (number,) = (listed["id"] for listed in entry["producer"] if listed["name"] == producer)
        return number

    def revoke(self, member, producer, *absent):
        self._run("roster", "revoke-producer", f"member{member}", producer)
        number = self.id_of(member, producer)
        self.apply("revoke", member, *absent, producer=number)
        self._revoked[member] = number

    def pick_unrevoked(self):
        return self._stage.random.choice(self._stage.others(*self._revoked))

    def read_again(self, member, origin):
        self._clients.start(member, "reread", "--origin", str(origin)).wait()

    def reread(self, member, origin):
        """The stream has a revoked producer."""
        began = time.time()
        self.read_again(member, origin)
        self._stage.note("reread", member=member, origin=origin, producer=self._revoked[origin], began=began)

    def propose_floor(self, origin, member, *options):
        self._insist(self._stage.hosts[member], "floor", f"member{origin}", *options)

    def sign_floor(self, origin, member):
        self.propose_floor(origin, member)
        self.apply("floor", origin, signers=GOVERNORS)

    def enact(self, proposal, change, origin):
        """One that was made elsewhere, by the recovery quorum."""
        proposal.rename(self._folder / "proposal.toml")
        self.apply(change, origin, signers=GOVERNORS)

    def set(self, member, option, value, *absent, **how):
        self._run("roster", "set", f"member{member}", f"--{option}", str(value))
        self.apply(option, member, *absent, **how)

    def set_addresses(self, member, *addresses):
        self._run("roster", "set", f"member{member}", *(f"--address={address}" for address in addresses))
        self.apply("address", member)

    def set_governors(self, names, signers):
        """Whoever has no key yet makes one."""
        keys = {name: self._folder / f"{name}.key" for name in names}
        for key in keys.values():
            if not key.exists():
                self._run("keygen", key)
        self._run("roster", "set-governors", *(f"--governor={name}={self._run('pubkey', key)}" for name, key in keys.items()))
        self.apply("governors", None, signers=signers)

    def add_producer(self, member, producer):
        home = f"member{member}"
        self._run("roster", "add-producer", home, producer, "--key", self._run("keygen", f"{home}/{producer}.key"))
        self.apply("producer", member, signers=(f"{home}/member", *GOVERNORS[:2]))

    def replace_lost_key(self, member):
        """While its node is down."""
        home = f"member{member}"
        (self._folder / home / "member.key").unlink()
        self._run("roster", "set", home, "--key", self._run("keygen", f"{home}/member.key"))
        self._run("roster", "lost-key", home, "--amend")
        self.apply("key", member, member, signers=GOVERNORS)

    def replace(self, proposal):
        self._run("roster", "replace", proposal)
        self.apply("replace", None)

    def hold(self, member, consumer, origin=None):
        only = [] if origin is None else ["--origin", str(origin)]
        self._clients.start(member, "hold", "--consumer", consumer, *only).wait()

    def resume(self, member, consumer):
        self._clients.start(member, "resume", "--consumer", consumer).wait()

    def crowd(self, member):
        self._clients.start(member, "crowd").wait()

    @contextlib.contextmanager
    def following(self, member, nodes=None):
        """The C++ client reads at that node meanwhile, or at those on its machine."""
        follower = self._clients.start(member, "follow", *["--nodes", ",".join(nodes)] if nodes else [], is_local=bool(nodes))
        yield
        follower.terminate()
        follower.wait()

    def abandon(self, member, consumer):
        self._stage.note("abandon", member=member, consumer=consumer, began=time.time())
        self._insist(self._stage.hosts[member], "remove", consumer, command="consumer")

    def list_consumers(self, member, one_is_lost):
        lines = self._stage.hosts[member].ask("consumer", "list", "--json").stdout.splitlines()
        names = [json.loads(line)["name"] for line in lines]
        self._stage.note("consumers", member=member, names=names, one_is_lost=one_is_lost)

    def forger(self):
        return Forger(self._stage, self._program, self._folder, self._clients.start)

    def close(self, guest, trim=False):
        host = self._stage.random.choice(self._stage.hosts)
        self._insist(host, "close", f"member{guest}", *["--trim"] * trim)
        self.apply("trim" if trim else "close", guest)

    def begin_rotation(self, member, *absent):
        self._run("member", "rotate-key", "--config", self._stage.hosts[member].home / "node.toml")
        self.apply("key", member, *absent)

    def finish_rotation(self, member):
        home = self._stage.hosts[member].home
        finish = (self._program, "member", "finish-rotation", "--config", home / "node.toml")
        self._repeat(lambda: subprocess.run(finish, capture_output=True, text=True))
        self.retire_keys(member, member)

    def retire_keys(self, member, at):
        self._insist(self._stage.hosts[at], "retire-keys", f"member{member}")
        self.apply("retire", member)
