# S5: idle connections ended the API

**Found by** the outside review of 88358b7.

**How it showed.** An outsider without a certificate opened connections until the node had no descriptors. The API then accepted nobody ever again, while `/livez` and
`/readyz` said 200. The same moment failed a healthy store, and stopped trimming.

**Cause.** gRPC's server accepts without a bound, and stops listening for good at its first failed `accept`.

**Fix.** [We accept connections ourselves](bug-s4-clients-exhaust-memory.md), and clients get at most a quarter of the descriptors. A failed `accept` is tried again after 0.1 s.

A cap alone would let an outsider lock everybody out by filling it. So there are two. The *lobby* holds those who have shown no certificate yet, on a thread of its own. A newcomer always gets
a place there, from the address that holds the most, and first from one that has sent no whole hello. Only a finished handshake leads to a *seat*. When those run out, the client with the most gives one up.
`/readyz` says 503 for two seconds after the node had no descriptor for a client, or no seat for one without a name. A named client that is turned away has its share already.

**The stores.** A directory that could not be opened for its sync counted as a failed sync, and a voter took a failed read for another history. Now a file that will not open is like a full disk: nothing
has changed, and the call is repeated. A cut opens all that it needs before it changes anything, and a voter asks again after a failed read. Meanwhile batches are refused as `disk_full`.

**Tests.** `Flood.OfIdleConnectionsLeavesTheStoresTheirDescriptorsAndLetsClientsIn`, `Flood.ThatFindsTheNodeWithoutDescriptorsDoesNotEndTheApi`, `Flood.OfBusyConnectionsMakesTheNodeUnreadyOnlyWhileItLasts` and
`Access.StrangersWhoHoldEveryPlaceKeepNoCertifiedClientOut`. For the stores, `Unreadable.NoMomentWithoutDescriptorsFailsAStore`, `Unreadable.ANodeWithoutDescriptorsStoresAndTrimsAgainAfterwards` and
`Unreadable.AVoterThatCouldNotReadAProposalsBlockAsksAgain`.

**Cost.** A node has at most 511 clients' connections, and an idle one may be closed for a newcomer; gRPC's clients connect again by themselves. TLS sessions are not resumed.

**What is left.** Outsiders who share a client's address, or have 128 addresses, and send 128 whole hellos within its round trip, push its handshake out. Connections that exist are not touched.
