# S7: a lost block that turned up again halted an honest stream for good

**Found by** the outside review of 88358b7.

**How it showed.** An origin lost its disk, heard every member, and rightly went on without a block that nobody had. Then a peer's backup brought that block back, and the stream halted everywhere.
A hostile member needed no backup: an origin tells the seal of any synced block to whoever asks.

**Cause.** Two seals of one height were proof of a fork. Nothing said that every member had agreed to do without one of them.

**The fix.** A recovery that has waived nobody ends with a [cutoff that every member countersigns](../docs/custody.md#orphans-and-forks). Older blocks beyond it are void.

| simpler, and not built | why not |
| --- | --- |
| The later incarnation wins | Any origin could rewrite its stream by claiming a recovery. |
| Members sign their answers | An answer binds nobody. The origin could hand a block to one member afterwards, and then call it void. So a countersignature is also a promise to take none. |
| Members sign once they hold the new block | The member that has kept a seal would not. It must sign while the origin still waits for it. |
| The origin keeps the signatures, and shows them on demand | A hostile member would wait until the origin is down. |
| A majority countersigns | The holder may be in the minority. |

Three things follow from the promise.

- An honest origin may adopt an excluded block after all, from its own backup. It then *withdraws* the cutoff, with a signature, and so a fork that follows is provable again.
- A node may lack the certificate just when it is shown the block. So it asks before it halts, and lifts a halt if the certificate comes late.
- A node whose backup has the block may have delivered it. It raises an alarm that names the batches, and its readers get an error at once.

The `custody` record now keeps a few kilobytes of room, or a member whose disk is full could not have countersigned.

## Found afterwards

**Found by** a second reader of the fix. The first two showed on real nodes; the others were found by reading, and shown in tests.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| **Every member erased a batch that it had delivered, took another in its place, and halted nothing.** | A hostile origin signed a cutoff with its present key, and withdrew it with an older one. When that key was retired, the members forgot the withdrawal, and it showed the cutoff again. | What an origin signs of its cutoffs covers its retired keys, so all of it lapses together. | ~~FalseCutoff.DoesNotComeBackWhenTheKeyThatWithdrewItIsRetired~~ |
| **Among honest members, a restored peer halted a stream alone, for good.** | Another member had retired a key, so the certificate could not be checked, although all others knew it. | A weak quorum's word makes a cutoff final too. | ~~LostBlock.IsVoidThoughAKeyThatCountersignedIsRetired~~ |
| A thief's forgery kept an origin from ever recovering, also after the key was retired. | The origin had withdrawn a cutoff of the highest incarnation under its present key, and had to outbid that. | As the first. | ~~Cutoffs.ThatAThiefHasSignedHoldUpNoRecoveryOnceItsKeyIsRetired~~ |
| Members erased the end that the governors had named for an expelled origin. | No promise binds the governors, so the members took it. Then an accomplice showed the certificate. | A copy that reaches the named end stays, up to there. For others see [below](#a-late-certificate). | ~~FalseCutoff.TakesNoBlockBackThatTheGovernorsHaveNamed~~, ~~LateCertificate.…~~ |
| A crash could make a delivered block void again. | The block was taken before its withdrawal was stored. | It waits for that. | ~~FalseCutoff.BindsUntilItsWithdrawalIsStored~~ |
| Certificates lay outside the memory limit: 66 kB a recovery among a thousand, held twice. | Nothing bounded their sum. | A node keeps its own, and 2 MB of others'. For the rest it gives its word. | ~~Cutoffs.AreFinalAtAMemberThatHasNoRoomForTheirCertificates~~ |
| A damaged record of certificates was never mended, so `verify` failed for good. (A tester of the core found this one.) | The node wanted only those of cutoffs that were not final. | It empties the record, and fetches them again. | ~~LostBlock.IsVoidOnACertificateThatWasDamagedAndFetchedAgain~~ |
| **The first came back through a void roster.** (A second reader of that fix, on real nodes.) | It retired the origin's older key, so the members forgot the withdrawal. Its replacement did not, so the certificate counted again. | No cutoff is final once a roster has been set aside since. A countersignature covers each such change that its signer knows, or an origin could name the replacement beforehand. | ~~ForgottenCutoff.…~~ |
| **The first came back when a roster forgot the retired key.** (A tester of hostile members, on real nodes.) Dropping the key that signed the withdrawal did the same, and so did another order of the retired keys and back. A forgotten key could also become the present one again (P39). | The statements covered the present list of retired keys, and a hand-edited roster could put that list back. | They also cover each version that forgot or rearranged a key. Refusing such rosters would be simpler, but a node would then reject a history that it has stored. Only a return to an old key is refused, now by the whole chain; `review` warns of a forgotten one. | ~~EditedKeys.…~~, `RosterChain.NeverReturnsToAKey…` |
| **Honest ledgers differed, and no node reported the fork.** (The same tester, on real nodes.) | There was one hearing for each origin. The origin kept it busy with forks far beyond its stream, and had each made void just in time. | Each member that shows a fork has its own hearing, for up to eight origins at once. One that is open when another halts the stream waits, in case that halt is lifted. | ~~Decoy.…~~ |
| A wiped member told its readers that sound batches were void, and erased them. (The fault simulator, seed 30051332.) | A hostile origin built a block of an old incarnation on new ones. The member cut its copy back to the cutoff, as if incarnations never fell. | It cuts after the last block that is not void. | ~~FalseCutoff.TakesBackNoSoundBlock…~~ |
| **A wiped member kept a void block for good, and its ledger differed from the others' unreported.** (A second reader of that fix, on real nodes.) | A hostile origin put a sound block on top, and the member looked only at its last. The others, whose copy was shorter, saw the void block and dismissed it. | A member that is asked about a block that differs from its own asks back, so both see both seals. That costs one more question for each such answer. | ~~FalseCutoff.TakesBackAVoidBlock…~~ |
| A failed read still had sound batches called void, and erased. (A second reader of the fix for seed 30051332.) | The search for the last sound block took one that it could not read for void, and all above it. | It reads down from the void block, and waits at one that it cannot read. Only damage that no peer has supplied is passed, which takes a lease. | ~~UnreadUnderAVoidBlock.…~~ |

The first costs something: a lost block is no longer void once *any* key of its origin has been retired since. Ranking each statement by its key would avoid that, for a field in each and a second order to reason about.
The one about a void roster costs the same after any `roster replace` or `overrule`, and a recovery waits for a member that has not got that roster.
Where a history has a roster that forgot a key, that origin's earlier cutoffs lapse, and its next recovery needs this fix at every member. No other digest has changed.

## A late certificate

The governors close an expelled member's stream at blocks that it has had countersigned as void, and an accomplice shows that only then. A copy that had not yet reached the end was cut, and its readers were told to take back batches that stand.
At first the node then took none of those blocks, for good; next it fetched them again, by the way back from the named end.

Until somebody supplies that end, such a copy looks just like a backup with a lost block. So now the node says neither. It keeps the blocks, tells its readers `DISPUTED`, and traces the end back to its copy, through any peer or the origin.
It gives up just those blocks that the hashes show not to lead there. **Tests.** ~~LateCertificate.…~~, ~~LostBlock.IsVoidThoughItsStreamIsClosedFurtherOn~~.

**Cost.** A backup with a lost block of a closed stream is disputed before it is cut, and fetches the rest of that stream twice. If nobody has the end, it stays disputed until the governors shorten the stream.

**Found by** a second reader of the fix: if a floor then stood on the void blocks, the dispute lasted until a restart. It now ends there. **Test.** ~~LateCertificate.DisputesNothingOnceAFloor…~~.

## A buried block

**Found by** a second reader of the fix. A hostile origin gave a wiped member a void block with a sound one on top. The member looked only at its last block, so it delivered both and was not told, until a peer held another block at that height.

**Fix.** `buried_blocks` reads through what a node holds above each final cutoff, once in a run. If the cutoff's own incarnation has built on a void block, that is a plain lie, and the block is given up.

If a later incarnation has, it must not be erased. An honest origin that has gone back to its backup writes just such a history, and withdraws the cutoff. A liar can show the wiped member the certificate alone, while the origin is away.
The member sees the same in both runs, and in the second it may hold the last copy of all that was saved since. So it asks every peer for the withdrawal, and after a lease without one it raises an alarm and its readers get `DISPUTED`.
That ends with a withdrawal, with another block in that place, or when the node has all of the closed stream. **Tests.** ~~BuriedBlock.…~~.

**Cost.** After each start a node reads again what it retains of the streams that have had a recovery, at 256 kB in a heartbeat for all of them together. The block right after a cutoff comes first.
One that a hostile origin has put between sound ones is found only when the search gets there.

**Found by** a second reader of the fix: the search stopped at damage, so a reader beyond that got a void block untold. It now passes the damage, and returns to it in the end. **Tests.** ~~BuriedBlock.IsFoundBehindDamage~~, `…OnceItReadsRightAgain`.

## A damaged block

**Found by** a developer, while mending the failed read above. The search for the last sound block passed damage that no peer had supplied for a lease, or an honest backup with a damaged void block would have been stuck.
So a damaged *sound* block under a hostile origin's void one was called void too, and given up.

**Fix.** A damaged block goes only with a void one that lies below it. Otherwise the cut is made above it, with the hash that the void block names. The copy then ends in damage, as if nothing had followed, and that is given up
on the origin's word or for another block in its place. **Tests.** ~~UnreadUnderAVoidBlock.…~~, ~~DamagedLostBlock.…~~.

**Cost.** If a backup's first lost block is damaged, the origin is gone and no peer has another there, that node's readers stay at `DAMAGED`. They already did if it was the only one.

## What cannot be mended

- *After a waiver nothing is void.* Take a waived member that shows the lost block. In one run it is honest, has held the block all along, and its ledger has read it: all must be told.
  In the other it is hostile, or has the block from a hostile member. It says the same in both. Removing it instead of waiving it leaves a recovery that every member can countersign.
- *A member that is new or has lost its disk has promised nothing,* and can be given a void block while it knows of no cutoff. To the others that looks like a backup, so it is the one that must yield, loudly.
- *Certificates lapse,* for those who have not checked them yet, when a signer's key is retired or too few signers are still voters. Otherwise a thief could make one. If under a weak quorum
  remember it too, the fork is reported, as before.

A certificate also lapses, for everybody, if its roster or a later one turns out void: a member that was left out may hold the block. At first it stayed final for those who had checked it, so they went on
while that member halted, or gave up batches that its ledger had read. The fault simulator found that (seeds 29001361, 29016160 and 29016873);
the test is *VoidRemoval.LetsNoRecoveryHideTheForkWithWhatTheRemovedMemberHolds*.

A start that finds no sign of an old disk has no cutoff either, though a copy from the last second may lack a block. It cannot be told from a loss of power, after which all members would canvass each other.

**Tests.** `LostBlock.…`, ~~KeptSeal.…~~, ~~FalseCutoff.…~~, `LostFloor.…` and ~~Cutoffs.…~~ in `src/engine/void_block_test.cpp`. The fault simulator no longer lets a stream stay halted on a block whose origin can show that it is void.

**Cost.** A recovery takes one more round trip and one more sync at each member, and waits for a member that cannot store the cutoff or will not sign. Each member then checks one signature for each member,
and keeps 66 bytes for each, for the last eight recoveries of each origin. A fork between two incarnations is reported a round trip later, and up to a lease later if members do not answer.
There are two new messages and one new kind of document; the `custody` record has a new section, and `certificates-N` is new.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
