# B246, B247, B253: the settlement example misjudged its outbox, or stood in silence

**Found by** outside tests of the work on 0.7.0, on a real PostgreSQL.

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| B246 | After a snapshot, the ledger took its own new lines for the giver's, and advised emptying the outbox. | The README's dump left out the lines, but not the row that names their owner. | The dump leaves out both, and an outbox without an owner is free. The message says which lines to keep. |
| B246 | A line that the snapshot had settled stayed for good, and was named as one whose id another payment has. Entered again, it was paid twice. | Only settling deleted a line, and the check of the others looked at the id alone. | One rule for both: a line leaves when the books have that very entry. |
| B247 | After its key was revoked, the ledger sent each line twenty times a second and said nothing. Nor did it say why the order waited. | It dropped each failed future. | It says why, and pauses. |
| B253 | After a restore in a quiet spell, the books stayed behind until the next payment. | The thread that settles looked at its database only when a cut came. | It looks twice a second while it waits. |

**Tests,** in `tests/shipping/settlement_test.py`: `test_pays_its_own_lines_once_after_it_has_taken_a_snapshot`, `test_says_why_the_node_refuses_its_lines` and `test_settles_again_what_its_database_loses_while_nobody_pays`.

**Cost.** Two more queries a cut.

**What failed.** The first fix of B253 left its read waiting at each lost connection to the database. A tester showed that sixteen of those lock every reader of the order out. The read now has a connection of its own, which is closed with it.
