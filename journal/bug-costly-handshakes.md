# One outsider kept every new client out of the API

**Found by** a reviewer of the fixes of S1 to S11.

**How it showed.** One address kept 400 TLS handshakes going, each with 750 junk certificates, at 0.86 MB/s in all. A certified client from another address got `UNAVAILABLE` after 20 s, every time.

**Cause.** OpenSSL decodes every certificate before it checks any, which took 38 ms a handshake. [The lobby](bug-s5-idle-connections.md) shares out its places fairly, but the queue formed before it, in the kernel.

**Fix.** Addresses take turns at the thread, and a queue in the kernel that lasts for a second is taken into the lobby whole.

**A first fix was worse,** as a tester of it found. It charged failed handshakes to their address, and sent that away for a while. Sixty clients with an outdated certificate then locked out the honest ones on their
machine, and so did a pause of the node. And junk behind a good certificate cost nothing. Turns punish nobody.

**Test.** `Lobby.LetsNoMachineWait…`.

**Cost.** If one machine's connections keep the queue standing for a second, those beyond the 128 places are closed, and must try again.
