# B136: a secret key went into a proposal

An outside test of the operator's commands gave a key file's digits for a public key. It also got 64 zeros accepted as a governor, and one member's address for another.

Both halves of a key are 64 digits, and nothing looked at them. A key that is new in a proposal must now be a point of the curve's prime-order group, which every key that can sign is.
One random secret in sixteen is such a point too, so new secrets are drawn until they are not. That costs a tenth of a bit.

Secrets that exist already kept that chance. So a new key is now also taken as a secret, and refused if its public half is in the proposal or its parent. That catches every secret that can sign anything there.

An address that is new for a member may be no other member's. Rosters in force are not judged again.

Tests: `NewKey.IsNotTheSecretOfAListedOneThoughThatLooksPublic`, `NewKey.IsNeverASecretOneNorOneThatCannotSign` and `NewAddress.IsNoOtherMembersThoughTwoMaySwap`.

## The last one in sixteen

That left one in sixteen of the older secrets that no roster lists. No look at the 32 bytes can tell, so the key's holder must say something more.

| option | |
| --- | --- |
| A signature by the key, as proof of possession | It makes a key 192 digits, needs the token at hand for each `pubkey`, and has no place in a PEM file. |
| A prefix, such as `ed25519:` | Whoever is told that it is missing types it before the secret. |
| A checksum after the digits | Scripts that cut 64 characters from `keygen`, decode them, or paste them into a roster would break. |
| **A checksum in the digits' capitals,** as in EIP-55 | The output is still 64 hexadecimal digits, and a pipe from `keygen` works as before. |

`keygen` and `pubkey` print that form, and the commands take no other digits. Its first two letters differ in case, and a key file is all in one case, so no secret with two letters passes. It also catches typing errors.
`set-governors` must list those who stay, so it takes their keys in any case. Files and `roster review` keep the lower case.

**Cost.** A key that was noted down earlier must be printed again, or given as PEM. A script that compares the output of `pubkey` must ignore the case.
Digits that somebody writes into an entry or a proposal by hand get only the earlier checks. By then they are in a file that is meant for others.

An outside test then found three more ways. A secret with a newline after it was repeated in the error, one that was given as a *name* went into the proposal, and a PEM key that cannot sign went into an entry. All are closed.

**Tests.** `PublicKeys` in `tests/shipping/keys_test.py`.
