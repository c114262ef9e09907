# B72: one batch gave different records at two members

An outside test of the clients found it. zstd 1.5.4 and 1.5.7 both took a frame with one flipped bit, and gave different account numbers.

**Cause.** Nothing bound the unpacked bytes, and zstd is lenient with damaged frames, each release in its own way. Above all, its fast decoder does not check that the literals use up their bits.

**Fix.** Both producers add zstd's checksum. That does not help with an older or hostile producer, and to refuse frames without one would make stored envelopes unreadable.
So both readers also walk every frame by RFC 8878 (`zstd_frame.cpp`): each stream of bits must end exactly, no offset is zero, and no block is too large.
Frames with a checksum are walked too, or a hostile producer could have one release take what another refuses.

We flipped one to three bits in 30,540 frames of many levels. 1.5.4 and 1.5.7 gave different bytes for 262, and only one of them took another 121. The walk refused all of those, alike in both languages, and took all 1,764 sound frames.

**Cost.** For 253 kB of short records, zstd takes 0.4 ms. The first walk added 2.4 ms in C++, and its twin in Python 45 ms.
Uncompressed envelopes, the default, cost nothing more.

**Tests.** `test_no_flipped_bit_of_a_compressed_one_gives_other_records`, `test_a_damaged_frame_without_a_checksum_is_malformed`, and the same frame among the shared vectors.

## One walk for both

The Python package now links the C++ walk, and the twin is gone. The walk also reads its bits by one load, not byte by byte.
These are MB/s of `unpack_records` on envelopes of 256 KiB, in three alternating runs on a busy host.

| | 5,600 short records | 220 of text |
| --- | --- | --- |
| 02578b0a, without a walk | 221, 222, 166 | 1,094, 765, 982 |
| the walk in Python | 9, 6, 5 | 8, 5, 5 |
| the walk in C++ | 103, 77, 98 | 102, 100, 134 |
| and by one load | 111, 93, 152 | 193, 158, 224 |

The rest is the price of decoding the entropy codes twice. Of 48,000 sound and damaged frames, zstd took 31,623. The old twin and the new walk refused the same 4,031 of those.

We also thought of compressing the body again, and skipping the walk if that gives the same frame. That needs no compiler, but helps only while producer and reader have releases of zstd that compress alike.

**Cost.** `pip install` needs a C++ compiler, and the Debian package is for one architecture.

## A faster walk

Each code of a stream of literals waits for the one before, so the four streams now take turns, and five codes share a load. The sequences' states stay in registers, and repeated offsets take no branch.
These are MB/s of `unpack_records`, the best of 150 in a thread's own time, on a busy host.

| | short records | text | ISO 20022 | hexadecimal |
| --- | --- | --- | --- | --- |
| 02578b0a, without a walk | 191 | 868 | 1,522 | 887 |
| 0.4.0 | 101 | 185 | 376 | 147 |
| now | 155 | 357 | 736 | 453 |

The walk now takes about one and a half times as long as zstd, so most of the rest cannot be won back while both decode. On 150,000 damaged frames, the old walk and the new agreed.
