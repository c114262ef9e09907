# One outsider kept every new client out of the API

**Found by** a reviewer of the fixes of S1 to S11.

**How it showed.** One address kept 400 TLS handshakes going, each with 750 junk certificates, at 0.86 MB/s in all. A certified client from another address got `UNAVAILABLE` after 20 s, every time.

**Cause.** OpenSSL decodes every certificate before it checks any, which took 38 ms a handshake. [The lobby](bug-s5-idle-connections.md) shares out its places fairly, but the queue formed before it, in the kernel.

**Fix.** The time of each visit that comes to nothing is charged to its address (`Waste`). All such addresses together get half of the thread, and one that is over its part is sent away unheard.
Under the same flood a client now got in within 0.21 s.

**Tests.** `Lobby.SendsAMachineAwayUnheard…` and `Waste.…`.

**Cost.** A client that shares its address with such a flood is sent away too, for up to 20 s after it.
