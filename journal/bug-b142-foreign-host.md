# B142: the HTTP port answered any `Host`

**Found by** an outside test of the admitted limits. A request that named a foreign host got the members' names, as a web page would after pointing its name at loopback.

**Cause.** The header was not read.

**Fix.** On loopback it must be `localhost` or an IP address. On another address it is not checked, since the node cannot know its names there.

**Cost, and what is left.** A proxy that passes its own name on gets 403.

**Test.** `test_on_loopback_it_answers_to_no_name_that_a_stranger_could_point_there`, which failed before.
