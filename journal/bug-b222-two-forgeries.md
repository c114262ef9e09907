# B222: two forgeries that `verify` passes

**Open.** Outside tests of 0.6.0 read both from the code. Each now has a test that shows it.

## The keys of voters that have left, and one liar

A certificate has a weak quorum's signatures. If one signer is still a member and the rest have left, [a true one and a forged one cannot be told apart](bug-b68-former-voters-certify.md#the-second-fix). The forger needs the origin's key too, so the stream is the liar's own or a former member's.

| option | why not |
| --- | --- |
| Count only signers that are still members | Among four to six voters, every removal would void each receipt that the leaver has signed, and programs that follow the documents of 0.6.0 would break. |
| Bound the height that old voters can certify | The rosters do not say how far each stream had come. The liar can also forge a lower block. |
| Gather more signatures, and then count only members | It would work for new certificates, at the cost of waiting for a quorum. But a forger names the old voters, so it helps only networks that are founded with it. Not built. |

`roster retire-keys` ends it for one former member, at the first row's cost. **Test.** `KnownIssueOfFormerKeys.…`.

## An archive's beginning

One member's note excuses [a missing beginning](bug-b69-archive-cut-at-its-beginning.md).

| option | why not |
| --- | --- |
| The floors that a weak quorum has signed | They name every stream, and have no time. A floor proves only that the batches were trimmed at some time, which holds for all that are older than the retention. So anybody could cut those, with no key and no date. |
| Notes of a weak quorum, with their times | That is the fix. It takes a new message between members, and a feature level for `verify` to demand it. Not built. |

**Test.** `KnownIssueOfAFalseBeginning.…`.
