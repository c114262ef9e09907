# S11: a reload that applied nothing

**Found by** the outside review of 88358b7.

**How it showed.** It was read in the code, and a test confirms it. After SIGHUP the log said `reloaded`, but a client whose role had been taken away kept it, and so did the certificates of a replaced authority.

**Cause.** The reload read only keys and the roster. gRPC's server had been given its credentials once.

**Fix.** A reload puts the roles and the TLS files in force, both or neither. A subscription can last for months, so checking new calls is not enough: a client that has lost a role loses its connections, and all do when the authorities
change. Any other key that differs from the running node's is named under `restart_needed`.

**Tests.** `Access.AReloadGivesAndTakesRolesAlsoOfOpenCalls`, `Access.AReloadTakesAnotherAuthorityAndDropsTheClientsOfTheOld` and `Access.AReloadSaysWhatItHasNotApplied`.

**Cost.** Any change to `tls_client_ca` makes every client connect again, even one that only adds an authority.
