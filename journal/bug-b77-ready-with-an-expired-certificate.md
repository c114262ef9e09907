# B77: a node with an expired certificate was ready, and logged nothing

An outside test of everyday use started a node whose API certificate had expired. Only the clients check that date, so the node never learned why they left.

The door now compares the clock with its certificate and with the last of its clients' authorities. HTTP reports `certificate_invalid`, so both health checks fail and `TallyrunNotSaving` fires, and the log repeats the cause each minute.
Refusing to start was the other option. It would have taken a voter and a relay from the network for a fault that concerns only its own clients.

An outside test of the fix found that it missed an intermediate issuer. The chain now counts too; `doctor` still reads only the first certificate of a file.

Tests: `test_a_node_whose_certificate_has_expired_is_unready_until_it_is_renewed` and `Validity.EndsWithTheFirstIssuerThatExpires`.
