# After a failover, running clients stayed at the replaced node

**Found by** an outside test of the clients.

**How it showed.** The first node was paused, the second took over, and nginx was pointed at it. Once the first had resumed, no running producer saved anything more.

**Cause.** The replaced node kept their calls open, and answered each batch with `standby`. A client looks at its address again only after a break.

**Fix.** Every five seconds, a node that stands by or is replaced ends its `SubmitStream` and `Subscribe` calls with `UNAVAILABLE`, and retires their connections (`api/dismissal.h`). So older clients move too.

**Test.** `tests/shipping/second_site_test.py`.

**Cost.** A few wake-ups in five seconds, while such a call is open.
