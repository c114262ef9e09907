# B6: behind a proxy that retries, a payment was committed twice

An outside test of the clients found it. The proxy lost its connection after the save, and sent the request again.

**Cause.** A client that had seen no break took `repeat` for a batch of the key's last user with the same number and payload, and signed anew. To take every `repeat` for its own would drop that payment instead.

**Fix.** A producer that counts for itself sends a random `sender`. The node remembers whose attempt has saved each of the latest 4,096 runs of numbers, and says so in `saved_by`. A client signs anew only on that word. If the node has restarted between the proxy's two attempts, the outcome is unknown.
After a break that the client has seen, it still takes a `repeat` without another's name for its own: otherwise every crash of a node would end in unknown outcomes.

So two payments could share one receipt: the key's last user has a batch under way, the new one gives its number to an equal payload, and the node restarts before it answers.
A batch can wait inside the node for a minute. `producer_sequence_fresh` now lies above all such numbers, which costs a gap if those batches are then refused (`Saving.ANumberThatIsUnderWayIsNotFresh`).

**Cost.** About ten bytes in a request, and two look-ups in a small map for each saved batch. The time was not measured.

**Test.** `BehindARetryingProxy` in `tests/shipping/proxy_test.py`, and `src/api/senders_test.cpp`.

## Numbers that the node has not seen

That left the old batch that is still in the network or a proxy when the new producer asks. It needed no restart, either: if the new one saved its equal payload first, `submit --repeat` got that receipt for the old one. The manual only warned of it.
Both come from two producers signing the same number, so now they do not.

| option | verdict |
| --- | --- |
| sync `sender` with each block | A new format, and it helps neither after a lost disk nor a repeat, which has no sender. |
| call every `repeat` without a name unknown | Every crash of a node would end in unknown outcomes. |
| refuse the last user's batches once the next has asked | A restart forgets that, and the repeat still gets the wrong receipt. |
| a random first number for each producer | Each run of `submit` would leave a gap, and after 256 gaps a node can no longer answer old repeats. |
| a random leap, unless the last user has ended its turn | Chosen (`api/turns.h`). |

A producer begins a turn when it asks for its first number. It ends that when it closes, if it has left no outcome unknown. A turn that the node does not know of, as after a restart, has not ended. So nothing is stored, and a lost or late message only causes a leap.

**Cost.** One more call at a producer's close, which gives up after a second. A gap after each restart of the node, and after each producer that is killed or leaves an outcome unknown.
A leap is one of 2^32, so a given old number is signed again once in four billion times for each batch of the new producer. Released clients take no turns, and count as before.

**What it broke.** Only one producer may use a key at a time, but several had always got by. Now each that overlaps another leaps, and after 257 leaps the node has forgotten the numbers of one that still runs.
That was told `overtaken`, signed the next number, and had billions to go: 48,863 refusals in 15 s, and no answer. Each round without a receipt now skips twice as many numbers (`test_producers_catch_up_with_one_whose_numbers_have_leapt`).
A skip for each batch would leave as many gaps, and so overtake the others in turn. A released client that shares its key with newer ones still counts by ones.

**Tests.** `BehindAHoldingProxy` in `tests/shipping/proxy_test.py`, and `src/api/turns_test.cpp`. The first replaces a test that expected the second option's answer.
