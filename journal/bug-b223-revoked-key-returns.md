# B223: a revoked key came back under another name

**Found by** outside tests of 0.6.0. `add-producer` took it, the governors saw no warning, and the key saved again.

**Cause.** Only a clash of ids was refused. A founder's producers are numbered, so a later id that follows from the key is free.

**Fix.** The command refuses a key that the member has had revoked. For a proposal that was edited by hand, the list that the governors sign has a warning.
Nodes still take such a roster, since a stored chain may hold one.

**Test.** `NewProducer.WithARevokedKeyIsRefused…`.
