# B6: behind a proxy that retries, a payment was committed twice

An outside test of the clients found it. The proxy lost its connection after the save, and sent the request again.

**Cause.** A client that had seen no break took `repeat` for a batch of the key's last user with the same number and payload, and signed anew. To take every `repeat` for its own would drop that payment instead.

**Fix.** A producer that counts for itself sends a random `sender`. The node remembers whose attempt has saved each of the latest 4,096 runs of numbers, and says so in `saved_by`. A client signs anew only on that word. If the node has restarted between the proxy's two attempts, the outcome is unknown.
After a break that the client has seen, it still takes a `repeat` without another's name for its own: otherwise every crash of a node would end in unknown outcomes.

So two payments could share one receipt: the key's last user has a batch under way, the new one gives its number to an equal payload, and the node restarts before it answers.
A batch can wait inside the node for a minute. `producer_sequence_fresh` now lies above all such numbers, which costs a gap if those batches are then refused (`Saving.ANumberThatIsUnderWayIsNotFresh`).

The case stays open if the old batch is still in the network or a proxy when the new producer asks. The two requests differ only in `sender`.
To tell them apart, the node would have to sync that with each block, and would still fail after a lost disk.

A random first number for each producer would need no field. But each run of `submit` would leave a gap, and after 256 gaps a node can no longer answer old repeats.

**Cost.** About ten bytes in a request, and two look-ups in a small map for each saved batch. The time was not measured.

**Test.** `BehindARetryingProxy` in `tests/shipping/proxy_test.py`, and `src/api/senders_test.cpp`.
