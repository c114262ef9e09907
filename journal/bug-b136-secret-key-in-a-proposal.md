# B136: a secret key went into a proposal

An outside test of the operator's commands gave a key file's digits for a public key. It also got 64 zeros accepted as a governor, and one member's address for another.

Both halves of a key are 64 digits, and nothing looked at them. A key that is new in a proposal must now be a point of the curve's prime-order group, which every key that can sign is.
One random secret in sixteen is such a point too, so new secrets are drawn until they are not. That costs a tenth of a bit. Another spelling of public keys would have broken every script that passes one.

Secrets that exist already kept that chance. So a new key is now also taken as a secret, and refused if its public half is in the proposal or its parent. That catches every secret that can sign anything there.
What is left is one in sixteen of the older secrets that no roster lists. Nothing tells those digits from a public key. The roster gives them no power, and their owner cannot sign as the key that was listed.

An address that is new for a member may be no other member's. Rosters in force are not judged again.

Tests: `NewKey.IsNotTheSecretOfAListedOneThoughThatLooksPublic`, `NewKey.IsNeverASecretOneNorOneThatCannotSign` and `NewAddress.IsNoOtherMembersThoughTwoMaySwap`.
