# With a slow token, `submit` saved nothing of a long input

**Found by** an outside test of the clients. At 100 ms for a signature, all of 400 lines were refused beside an idle node.

**Cause.** The C++ producer signed all that waited before it turned to the network, and each batch's patience ran from `submit` on.

**Fix.** It signs for 10 ms, or one batch, and then leaves a tenth of that time to the conversation. Patience runs from the signature on.

**Cost.** A producer that does nothing but sign loses up to a tenth of its rate. That was not measured.

**Tests.** `Client.GetsReceiptsWhileASlowTokenSignsABacklog`.
