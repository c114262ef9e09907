# B72: one batch gave different records at two members

An outside test of the clients found it. zstd 1.5.4 and 1.5.7 both took a frame with one flipped bit, and gave different account numbers.

**Cause.** Nothing bound the unpacked bytes.

**Fix.** In part. Both producers now add zstd's checksum, which readers have always checked. So a frame that is damaged on its way to the signature is refused.
The bug stays open for a frame without a checksum, as an older or hostile producer signs it. To refuse those would make stored envelopes unreadable. To judge them alike takes a strict decoder of our own in each language, which was not tried.

**Cost.** Four bytes, and one hash of each compressed batch.

**Test.** `test_no_flipped_bit_of_a_compressed_one_gives_other_records`. `test_a_damaged_frame_without_a_checksum_is_malformed` is expected to fail.
