# B81: `doctor` passed a node that could not start

**Found by** an outside test of the operator's tools. The crash was found by reading each unchecked look-up in the roster.

**How it showed.** Without `api.key`, every line said "ok". And `doctor` crashed if its roster no longer listed its key, while a peer's older one did.

**Cause.** It read only the certificates' dates. Its probe took a passed handshake for proof that its own roster had the key.

**Fix.** It loads the TLS files as the node does, and the probe checks its look-up.

**Tests.** `tests/shipping/founding_test.py`, and `TransportTest.RefusesToProbe…`.

**Cost.** None.
