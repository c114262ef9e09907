# B136: a secret key went into a proposal

An outside test of the operator's commands gave a key file's digits for a public key. It also got 64 zeros accepted as a governor, and one member's address for another.

Both halves of a key are 64 digits, and nothing looked at them. A key that is new in a proposal must now be a point of the curve's prime-order group, which every key that can sign is.
One random secret in sixteen is such a point too, so new secrets are drawn until they are not. That costs a tenth of a bit.

Secrets that exist already kept that chance. So a new key is now also taken as a secret, and refused if its public half is in the proposal or its parent. That catches every secret that can sign anything there.

An address that is new for a member may be no other member's. Rosters in force are not judged again.

Tests: `NewKey.IsNotTheSecretOfAListedOneThoughThatLooksPublic`, `NewKey.IsNeverASecretOneNorOneThatCannotSign` and `NewAddress.IsNoOtherMembersThoughTwoMaySwap`.

## The last one in sixteen

That left one in sixteen of the older secrets that no roster lists. The same 64 digits are also somebody's true public key, so no rule that looks only at them can refuse the one and take the other. The key's holder would have to say more.

| option | |
| --- | --- |
| A signature by the key, as proof of possession | It makes a key 192 digits, and has no place in a PEM file. |
| A prefix, such as `ed25519:` | Whoever is told that it is missing types it before the secret. |
| A checksum in the digits' capitals, as in EIP-55 | Built in 505e8e9b, and taken back. It stopped every secret, and a pipe from `keygen` worked as before. But it refused each true key that a script had computed, or that was copied from a roster or noted down earlier. The first such script broke within minutes. It also let 64 zeros into an entry, since they have no letters. |
| **Let such a secret never gain power** | No script breaks. |

Each of the first three works only by refusing plain digits, which the last release documents. Everybody would pay for a rare mistake.

**Fix.** The rule now holds in both orders. A new key is also refused if any key that a roster has ever listed is its secret. So a secret that slips into a roster cannot sign there, then or later.

**Cost, and what is left.** A proposal with a new key computes one public half for each listed key. The digits still reach the proposal, so discard that key if it is used for anything else.

An outside test found three more ways. A secret with a newline after it was repeated in the error, one that was given as a *name* went into the proposal, and a PEM key that cannot sign went into an entry. All are closed.

**Tests.** `NewKey.IsNotOneWhoseSecretAnyRosterHasShown`, and `PublicKeys` in `tests/shipping/keys_test.py`.
