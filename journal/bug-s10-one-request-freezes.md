# S10: one request froze the API

**Found by** the outside review of 88358b7.

**How it showed, and why.** Four ways to hold a thread that others need.

| what | cause | fix | test |
| --- | --- | --- | --- |
| Reflection on a symbol of 250,000 dots stopped every call for 32 s. | Protobuf looks up each prefix. | A request has at most 512 bytes. | `Flood.OfDotsInASymbolIsNotLookedUp` |
| An endless header delayed submits by up to 19 s. | gRPC gathered it without a bound. | Headers have at most 16 KiB, [on our own connections](bug-s4-clients-exhaust-memory.md). These take turns at the thread, by the time that they use. | `Flood.OfHeadersWithoutEndIsCutOff` |
| Thirty idle HTTP connections delayed `/livez` by 20 s. | Each held one of three threads for two seconds. | One thread serves all, and waits for none. They are in [a lobby](bug-s5-idle-connections.md). Metrics and the page's data are made once a second, however many ask. | `Flood.OfUnfinishedHttpRequestsKeepsNoProbeWaiting` |
| One member's KeyUpdates blocked all key exchanges. | `SSL_read` does not return while records keep coming that it has no use for. | Neither side of an exchange reads on once it has had 8 KiB, which also covers a stranger's endless hello. The API's reads return after each record. | `TransportTest.HangsUpOnACallerThatSaysMoreThanAKeyExchangeTakes` |

A sibling: `GetStatus` needs no role, and each call cost the engine time for every member. All who wait now share one answer, and the engine rests after it.

**Cost.** A status that follows another may wait up to 0.1 s. The HTTP server takes only HTTP/1 requests of at most 16 KiB. No format changed.
