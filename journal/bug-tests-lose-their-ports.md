# A test's node found its port taken

CI found it twice, under ASan on a loaded machine: in `shipping.ledger` and `shipping.orphans`, a restarted node said "Address already in use". Who had the port was not seen.

`init --port 0` sets its ports aside for a minute. After that, another test's search finds those of a stopped node free. The Python tests' `lay_out` now keeps a bound socket on each port until the test ends. The other harnesses still rely on that minute.
