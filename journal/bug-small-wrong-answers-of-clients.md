# Commands and libraries misjudged batches, keys, certificates and cuts

Outside tests of the clients and of upgrades found the first three. The rest were suspected, and then shown by their tests.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| At another member's node, `resubmit` called committed batches refused. | It took every error for a verdict. | It checks whose node that is, and its own role. | `test_another_members_node_judges_no_batch`; none for the role |
| `submit --repeat` with a revoked key said "unknown" for good. | C++ took `unknown_producer` for no verdict, though the node looks the number up first. | It says "not saved", as Python does. | `tests/shipping/orphans_test.py` |
| `result()` in a signal's handler hung. | The interrupted call held the producer's lock. | It is given up for the wait. | `test_a_handler_may_wait_for_its_own_answer` |
| `HoldsCut` said yes while damaged blocks were fetched again. | It looked only at the tips. | Such a stream is missing, unless mending has failed. | `ACut.IsNotHeldWhileAPartOfItIsFetchedAgain` |
| `doctor` passed an issuer or authority that was about to expire. | It read only the first certificate. | It goes by the node's own rule. | `test_certificates_are_added_and_renewed_later` |
| `finish-rotation` replaced a link, and left the old key where that had led. | It renamed. | It writes through the link. | `test_a_rotation_puts_the_new_key_where_the_link_leads` |
| Python kept a connection for each renewal of its TLS files. | It could not tell when the last call had ended. | Calls keep their channel in use, and an unused one is closed. | `test_renewals_leave_no_connection_behind_and_break_no_call` |

**Cost.** `finish-rotation` must be able to write where the link leads.

C++'s `RecordReader::cursor` stays a reference that `next` changes. A program may rely on that, and an ordinary assignment copies it.
