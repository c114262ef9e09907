# B175: the settlement example dropped payments in silence

Outside tests of 0.6.0 ran the example on other databases than its demo's. They also found its part of B149, and read the lead of B229.

| how it showed | cause | fix |
| --- | --- | --- |
| On an SQL_ASCII database the outbox emptied, and nothing was paid. | The driver gave bytes, so the ledger sent `1 b'pay 1 10'`. | The connection names its encoding. |
| After a failover of the database, new payments vanished. | The ids' sequence went back with the replica, and a used id passed for a repeat. | Ids come from the clock, with two digits of a count. |
| A line such as `pay 1 10.50` vanished. | Any line left the outbox once its id came back. This also hid the two above. | A line leaves only when that very line is newly entered in the books. One that cannot be is not sent, and is named. |
| A ledger that could not start left its consumer, and nobody trimmed any more. | It committed before it had read. | It commits once it has read, or the node has no later cut. |
| A newcomer that began with another member's dump paid that member's outbox again, by the code. | The outbox did not say whose it was. | It has an owner. Another member's ledger stops unless it is empty. |

To compare payee and amount would not have been enough for the ids: a bank pays the same amount to the same payee every day. Nor would moving the sequence past the ids in the stream, since the bank adds lines before the ledger has caught up.
Random ids lose the outbox's order. The format of a batch is as before, so ledgers of both versions keep equal books.

The ledger also begins a cut's transaction only with the cut's first part, and no longer idles in one.

**Cost.** Existing books need the new table and the new default, which the changelog gives.

**Tests.** `OneLedger` in `tests/shipping/settlement_test.py`.
