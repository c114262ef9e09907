import os
import pathlib
import signal
import tempfile
import unittest

from clients import Clients
from founding import found, invite, sign

BUILD = pathlib.Path(os.environ["AUDIT_BUILD"])
# No node runs here. The recorder knows none but its own certificate, so it can disturb nobody else's.
HOSTS = ["127.0.0.2", "127.0.0.3"]


class ClientsTest(unittest.TestCase):
    def test_a_recorder_takes_its_signals_as_soon_as_it_is_started(self):
        folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory())) / "network"
        program, guest = BUILD / "bin/tallyrun", 1
        found(program, folder, HOSTS[:guest])
        invite(program, folder, guest, HOSTS[guest])
        sign(program, folder)

        recorder = Clients(BUILD, folder, HOSTS, seed=1).record(guest)
        for number in (signal.SIGUSR1, signal.SIGUSR2, signal.SIGTERM):
            recorder.send_signal(number)

        self.assertEqual(recorder.wait(), 0)
