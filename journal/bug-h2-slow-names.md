# H2: two slow DNS names stopped all key exchanges

**Found by** the outside review of 88358b7.

**How it showed.** Two of seven members were down, and so was the name server of their zone. A node that restarted a minute later could not get
back. A hostile member with a slow name server did the same by calling each node a hundred times.

**The cause.** Asio resolves one name at a time, and a look-up stayed in its queue long after its exchange had been given up.

**The fix.** `net/names` gives each address one look-up at most, on a thread of its own. All exchanges that need the address meanwhile share its
answer, and one that is given up is forgotten. A node that stops waits for no look-up.

**The test.** `TransportTest.ExchangesKeysWhileAnotherMembersNameServerIsSilent`.

**The cost.** A short-lived thread for each look-up, and at worst one for each member. None for a roster without names. No format changes.
