# `tail --archive --count` passed over a gap in silence

Outside tests of 0.7.0, before its release, printed five batches of an archive that had a gap among them. The command said nothing, and exited with 0.

It stopped reading when the count ran out, and a stream's flaws are told only at its end. Nor is any block proven before the chain has reached a certificate.

It now checks the rest of the stream without printing. The cost is the time to read that rest.

Test: `test_an_archive_goes_on_past_a_gap_and_names_it` in `tests/shipping/archive_gaps_test.py`.
