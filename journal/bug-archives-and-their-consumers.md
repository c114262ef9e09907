# An archive could take another's consumer, or spoil itself

An outside test of upgrades found all but the last.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a lost disk, a new archive took over a consumer, and all trimmed what the real one lacked. | The consumer was listed as `~hash`. | `archive` looks for that too. | `test_nor_if_the_voters_have_abbreviated_its_name` |
| A finished archive, run once more, moved its successor's consumer. | By their positions, it looks like a backup of the successor. | Each archive draws a mark, which its consumer keeps. The node refuses any other. | `test_a_finished_archive_does_not_move_the_consumer_of_its_successor` |
| That run gave it a gap, and no signature for its beginning. A former member's archive got none either. | Notes were fetched only with a cut. | They are fetched first. An archive without a consumer does not go on past a trim. | `test_a_finished_archive_gets_its_beginning_signed_and_no_gap` |
| `verify` of 0.2.0 called a sound archive altered. | The index kept its format beside epoch blocks. | The first of those raises it. | `test_an_earlier_release_is_told_that_it_cannot_read_the_blocks` |
| `verify` passed an archive that lacked a halted stream. | Cuts leave such a stream out, and nothing else named it. | The index names it, and it fails until it goes on or is closed. | `test_an_archive_that_lacks_a_halted_stream_does_not_pass` |

Nobody signs the list of halted streams. The marks [had faults of their own](bug-two-archives-one-name.md), and [so had that list](bug-archive-of-a-lost-history.md).
