# B15: rotations of keys made a whole archive unreadable

An outside test of the operator's commands closed a former member's stream with `--trim`, and then rotated and retired every key. No roster passed the archive any more.

The archive kept the last certificate that named the closed stream, and the reader refused everything if one certificate failed. Each stream is now judged by its own proof: the roster's end, or else the votes on the certificate that names its end. The origin's signature is checked with the block. A stream without a proof is still printed, and then fails. It costs one check of the votes for each stream.

Test: `test_an_archive_with_a_closed_stream_outlasts_new_keys`.
