# Producers behind a slow link, before a slow reader, or after a break

**Found by** a tester of the clients, on real processes. None of these lost or repeated a batch.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `submit --lines` into a slow reader called 3,877 of 10,000 saved batches unknown (P58). | It printed on the producer's thread, and that time counted against the node. | It prints on a thread of its own, and the input waits for that. | `test_batches_are_answered_while_nobody_reads_their_receipts` |
| Into a reader that went away, it died of SIGPIPE. | | It ends with status 2 or 3, as for any output that fails. | `test_a_reader_that_goes_away_leaves_a_true_exit_status` |
| 8 MB at 2 Mbit/s were never saved (P16). | The node said nothing during the upload. The client's ping then waited behind its own data, and its keepalive hung up. | While data arrives, the node pings once a second. | `SlowClient.HearsFromTheNodeWhileItsLargeRequestArrives` |
| The Python producer needed 8 to 14 s to notice that its node was back. | Only calls that wait drive gRPC's reconnection. | It makes one. | `test_a_producer_drives_its_reconnection…` |
| It never answered a batch in doubt once its member was removed (P13). | It took a node without an identity for an absent one. | It asks that node, as the C++ producer does. | the same |

**Cost.** A ping a second on a busy connection, and one thread in `submit`.

## A fault in the fix

**Found by** a second reader of the fix, on real processes.

Without SIGPIPE, `yes | tallyrun submit --lines | head -1` never ended: it saved 250,000 batches in 15 s, whose receipts nobody had.
Now `--lines` takes no more input once a receipt cannot be printed, and says from which line on. The test is `test_no_more_lines_are_taken_once…`.
