# B132: another user could pose as a node that was down

**Found by** a test of the project's own, which 0.2.0 listed as a known issue.

**How it showed.** While a node without TLS was down, another user of its machine listened on the API's port, and got what `tallyrun submit` sent.

**Cause.** The default is plain TCP, and a free port is anybody's.

**Fix.** The service also runs `tallyrun hold-port`, which binds the port as the node's user, and does not listen. [Which user is calling?](who-is-calling.md#a-borrowed-port) has the options.

**Test.** `test_is_only_for_the_node` in `tests/shipping/submit_test.py`.

**Cost.** One more process. A node that is run without the package needs that command beside it.

## The other address of localhost, and HTTP

An outside test listened on `[::1]:7401`. gRPC tries that first for `localhost`, so it got such clients even while the node was up. The HTTP port was not held either, so another user could answer health checks.

The command now holds both ports on both addresses. It tries again each second for one that it cannot get, since to exit would free the others. An HTTP port that is open to other hosts is not held: the network can answer for it anyway.
Test: `test_are_those_of_the_api_and_of_http_on_both_addresses_of_localhost`.
