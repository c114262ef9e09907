# B72: one batch gave different records at two members

An outside test of the clients found it. zstd 1.5.4 and 1.5.7 both took a frame with one flipped bit, and gave different account numbers.

**Cause.** Nothing bound the unpacked bytes, and zstd is lenient with damaged frames, each release in its own way. Above all, its fast decoder does not check that the literals use up their bits.

**Fix.** Both producers add zstd's checksum. That does not help with an older or hostile producer, and to refuse frames without one would make stored envelopes unreadable.
So both readers also walk every frame by RFC 8878 (`zstd_frame.cpp`, `zstd_frame.py`): each stream of bits must end exactly, no offset is zero, and no block is too large.
Frames with a checksum are walked too, or a hostile producer could have one release take what another refuses.

We flipped one to three bits in 30,540 frames of many levels. 1.5.4 and 1.5.7 gave different bytes for 262, and only one of them took another 121. The walk refused all of those, alike in both languages, and took all 1,764 sound frames.

**Cost.** For 253 kB of short records, zstd takes 0.4 ms. The walk adds 2.4 ms in C++ and 45 ms in Python, so a Python ledger reads only about 5 MB of such compressed records a second.
A frame of millions of tiny matches should cost it seconds. Uncompressed envelopes, the default, cost nothing more.

**Tests.** `test_no_flipped_bit_of_a_compressed_one_gives_other_records`, `test_a_damaged_frame_without_a_checksum_is_malformed`, and the same frame among the shared vectors.
