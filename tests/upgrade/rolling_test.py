"""Members go to the next release and back, one at a time and under load. See next_release/ for how it differs."""

import itertools
import signal
import unittest

from loaded_network import LoadedNetwork
from network import BUILD, PROGRAM, eventually, lay_out, start

NEXT = BUILD / "test/tallyrun-next"


class Rolling(LoadedNetwork):
    def have_agreed_on_formats(self):
        return all(
            seen.wire_version == self.wire + (member.program == peer.program == NEXT)
            for member in self.members
            for peer, seen in zip(self.members, member.node.status().members)
        )

    def replace(self, member, program, ending=signal.SIGTERM):
        others = [other for other in self.members if other is not member]
        before = [dict(status.refusals) for status in self.statuses(others)]
        super().replace(member, program, ending)
        eventually(self.have_agreed_on_formats, "each pair to speak the best format that both have")
        self.wait_for_commits(self.members, self.members)
        self.assertEqual([dict(status.refusals) for status in self.statuses(others)], before)
        eventually(lambda: all(seen.live for seen in self.views()), "each to hear all the others at once")
        self.assertEqual({seen.malformed_datagrams for seen in self.views()}, {0})

    def test_no_other_member_refuses_and_every_ledger_reads_all_once(self):
        members = start(lay_out(self, 4))
        self.wire = members[0].node.status().members[0].wire_version
        self.load(members)
        for member in members:
            self.replace(member, NEXT)
        # A release that has to be taken back may well have crashed.
        for member, ending in zip(members, itertools.cycle([signal.SIGKILL, signal.SIGTERM])):
            self.replace(member, PROGRAM, ending)
        self.check_the_record()


if __name__ == "__main__":
    unittest.main()
