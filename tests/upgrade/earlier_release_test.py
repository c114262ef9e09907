"""A network that an earlier release has founded comes to this one, a member at a time and under load."""

import contextlib
import os
import re
import shutil
import signal
import tomllib
import unittest
from pathlib import Path

import tallyrun
from deadlines import deadline
from loaded_network import END, LoadedNetwork
from network import PATIENCE, PROGRAM, eventually, lay_out, run, start

# `make earlier` builds them: the release before this one, and the last that had no order.
EARLIER = Path(os.environ["TALLYRUN_EARLIER"])
LOWER_LEVEL = Path(os.environ["TALLYRUN_LOWER_LEVEL"])


class Upgrade(LoadedNetwork):
    def found(self, size, *options, program=LOWER_LEVEL):
        members = start(lay_out(self, size, *options, program=program))
        self.home = members[0].home.parent
        self.first_roster = (self.home / "roster.toml").read_text()
        self.first_level = members[0].node.status().roster_feature_level
        self.level = int(re.search(r"feature level (\d+)", run(PROGRAM, "--version"))[1])
        return members

    def roster(self, *words, expect=0):
        return run(PROGRAM, "roster", *words, cwd=self.home, expect=expect)

    def sign(self):
        self.roster("sign", "--yes", "--key", *self.home.glob("governors/*.key"))

    def apply(self, member, expect=0):
        return self.roster("apply", "--config", member.config, expect=expect)

    def enact(self, member, *change):
        self.roster(*change)
        self.sign()
        self.apply(member)

    def wait_for_releases(self, member, levels):
        eventually(lambda: [it.feature_level for it in member.node.status().members] == levels, "their releases")

    def wait_for_level(self, members):
        eventually(lambda: {it.roster_feature_level for it in self.statuses(members)} == {self.level}, "the level")

    def keep_committing(self, member, subscriber):
        while not self.is_over.wait(0.2):
            with contextlib.suppress(tallyrun.Error):  # its node may be fetching its replicas
                if subscriber.cursor:
                    member.node.commit("ledger", subscriber.cursor)

    def wait_for_trimming(self):
        before = [seen.first_sequence for seen in self.views()]
        eventually(lambda: all(seen.first_sequence > it for seen, it in zip(self.views(), before)), "all to trim")

    def check_the_order(self, saved, after=0):
        first, *others = [ordered(member, after) for member in self.members]
        self.assertTrue(all(it == first for it in others))
        for origin, stream in enumerate(saved):
            read = [(batch.sequence, batch.payload) for _, batch in first if batch.origin == origin]
            self.assertTrue(len(read) > 200 and read == stream[-len(read):])


class WithTheOrder(Upgrade):
    def test_members_come_and_go_back_while_it_runs(self):
        a, b, c, d = members = self.found(4, "--retention", "1 s", "--ordered", program=EARLIER)
        self.load(members)
        self.clients.map(self.keep_committing, members, self.subscribers)
        self.replace(a, PROGRAM)
        self.replace(b, PROGRAM, signal.SIGKILL, meanwhile=lambda: shutil.rmtree(b.home / "data/replicas"))
        self.wait_for_trimming()
        self.replace(c, PROGRAM)
        self.wait_for_trimming()
        self.replace(b, EARLIER, signal.SIGKILL)
        self.wait_for_trimming()

        self.enact(a, "set-retention", "1 h")
        version = a.node.status().roster_version
        eventually(lambda: {it.roster_version for it in self.statuses(members)} == {version}, "the retention")
        self.wait_for_commits(members, members)
        cut = max(it.order.cut for it in self.statuses(members))
        self.replace(a, EARLIER, signal.SIGKILL)
        self.replace(d, PROGRAM)
        self.check_the_order(self.check_the_record(), after=cut)

    def test_the_level_rises_while_it_runs(self):
        a, b, c, d = members = self.found(4, "--ordered", program=EARLIER)

        def pay_and_read(payload, after=0, digest=b""):
            run(PROGRAM, "submit", "--config", a.config, "--wait", "committed", "--timeout", PATIENCE, payload)
            (position,) = {position_after(payload, member, after, digest) for member in members}
            return position

        early = pay_and_read("early")
        for member in members:
            member.stop(signal.SIGTERM)
            member.program = PROGRAM
            start([member])
        self.wait_for_releases(a, [self.level] * 4)
        self.enact(a, "set-feature-level", self.level)
        self.wait_for_level(members)
        pay_and_read("marked", *early)

        b.stop(signal.SIGKILL)
        shutil.rmtree(b.home / "data/replicas")
        start([b])
        c.stop(signal.SIGKILL)
        start([c])
        pay_and_read("late", *early)


class ThereAndBack(Upgrade):
    def test_members_go_back_until_the_level_rises_and_the_order_then_begins(self):
        a, b, c, d = members = self.found(4, "--retention", "1 s")
        self.load(members)
        self.clients.map(self.keep_committing, members, self.subscribers)
        self.replace(a, PROGRAM)
        self.replace(b, PROGRAM, signal.SIGKILL, meanwhile=lambda: shutil.rmtree(b.home / "data/replicas"))
        self.wait_for_trimming()
        self.replace(c, PROGRAM)
        self.enact(c, "set", "node3", "--weight", 2)

        # The earlier program opens what this one has trimmed, formatted, and left torn.
        self.replace(b, LOWER_LEVEL, signal.SIGKILL)
        self.replace(a, LOWER_LEVEL)
        self.wait_for_trimming()
        self.enact(a, "set-retention", "1 h")

        self.roster("set-feature-level", self.level)
        self.sign()
        self.replace(a, PROGRAM, signal.SIGKILL)
        self.wait_for_releases(c, [self.level, self.first_level] * 2)
        self.assertIn("On an earlier release: node1, node3.", self.apply(c, expect=1))
        self.assertIn("awaits node1 and node3", run(PROGRAM, "status", "--config", c.config))
        self.replace(b, PROGRAM)
        self.replace(d, PROGRAM)
        self.wait_for_releases(c, [self.level] * 4)
        self.assertEqual({it.roster_feature_level for it in self.statuses(members)}, {self.first_level})
        self.apply(c)
        self.wait_for_level(members)

        self.enact(c, "begin-order", "--config", c.config)
        version = c.node.status().roster_version
        eventually(lambda: {it.roster_version for it in self.statuses(members)} == {version}, "the order")
        self.wait_for_commits(members, members)
        self.replace(d, PROGRAM, signal.SIGKILL, meanwhile=lambda: self.check_that_the_earlier_program_refuses(d))
        self.check_the_order(self.check_the_record())

    def check_that_the_earlier_program_refuses(self, member):
        file = self.home / "roster.toml"
        newest = file.read_text()
        file.write_text(self.first_roster)
        refusal = run(LOWER_LEVEL, "node", "--config", member.config, expect=1)
        file.write_text(newest)
        self.assertRegex(refusal, "data/origin: the roster needs feature level")


class LeftBehind(Upgrade):
    def test_a_suspended_member_follows_once_it_has_upgraded(self):
        *ready, late = members = self.found(4)
        self.load(members)
        for member in ready:
            self.replace(member, PROGRAM)
        self.roster("set-feature-level", self.level)
        self.roster("suspend", "--amend", "node3")
        self.sign()
        self.wait_for_releases(ready[0], [self.level] * 3 + [self.first_level])
        self.apply(ready[0])
        self.wait_for_level(ready)
        self.enact(ready[0], "begin-order", "--config", ready[0].config)
        eventually(lambda: "event=upgrade_needed" in late.log.read_text(), "the last member to be told")
        self.wait_for_commits(ready, ready)

        self.replace(late, PROGRAM)
        self.enact(late, "reinstate", "node3")
        self.check_the_record()
        self.assertTrue(ordered(late) == ordered(ready[0]))


class WithAStandby(Upgrade):
    def test_either_release_takes_over_from_the_other(self):
        first, *others = self.found(4)
        (second,) = lay_out(self, 1, program=LOWER_LEVEL)
        self.enact(first, "set", "node0", "--address", peer_address(first), "--address", peer_address(second))
        shutil.copy(self.home / "roster.toml", second.home.parent)
        shutil.copy(first.home / "member.key", second.home)
        shutil.rmtree(second.home / "data")
        payloads = []

        def save_at(member):
            payloads.append(f"batch {len(payloads)}")
            key = "--key", first.key_file
            run(PROGRAM, "submit", "--config", member.config, *key, "--wait", "all", "--timeout", 120, payloads[-1])

        def stand_by(member, program):
            member.program = program
            member.start()
            eventually(lambda: state_of(member) == "standby", "a standby")

        def switch(serving, waiting):
            serving.stop(signal.SIGUSR1)
            waiting.wait_until_ready()
            save_at(waiting)

        save_at(first)
        stand_by(second, PROGRAM)
        switch(first, second)
        stand_by(first, LOWER_LEVEL)
        switch(second, first)
        stand_by(second, PROGRAM)
        switch(first, second)
        stand_by(first, PROGRAM)
        for member in others:
            member.stop(signal.SIGTERM)
            member.program = PROGRAM
            start([member])
        self.wait_for_releases(second, [self.level] * 4)
        self.enact(second, "set-feature-level", self.level)
        switch(second, first)
        self.wait_for_level([first, *others])
        for member in first, *others:
            read = run(PROGRAM, "tail", "--config", member.config, "--raw", "--count", len(payloads))
            self.assertEqual(read.splitlines(), payloads)


def state_of(member):
    try:
        return member.node.status().state
    except tallyrun.Error:
        return None


def peer_address(member):
    return tomllib.loads((member.home.parent / "roster.toml").read_text())["member"][0]["address"]


@deadline(PATIENCE, "a batch to be ordered")
def position_after(payload, member, after, digest):
    is_read = False
    for part in tallyrun.read_order(member.node, after, digest):
        is_read |= any(batch.payload == payload.encode() for batch in part.batches)
        if is_read and part.digest:
            return part.cut, part.digest


def ordered(member, after=0):
    """Each batch with the number of its cut, up to the end of the load."""
    batches, ends = [], 0
    for part in tallyrun.read_order(member.node, after):
        batches += [(part.cut, batch) for batch in part.batches]
        ends += sum(batch.payload == END for batch in part.batches)
        if ends == 4:
            return batches


if __name__ == "__main__":
    unittest.main()
