# H16: `close --trim` erased a stream at one node only

**Found by** the outside review of 88358b7.

**How it showed.** A member sent junk, and gave each node another last block. The governors removed it, and closed its stream with `--trim`. Only the node
that had been asked for the end erased it. The others kept all of it, and logged nothing.

**Cause.** The end did not lie on their chains. That was passed on as a possible fork, which an end cannot prove, since it has no seal.

**Fix.** A node that holds another history drops all of it and begins at the roster's tip, once its named consumers have passed what they can read. It logs that.
So does a node that lacks the end: it used to jump there, and erase what its consumers had yet to read.
A later end of the same height replaces an earlier one.

**Tests.** `ClosedJunk.IsErasedWhicheverLastBlockANodeHoldsOnceAllConsumersHavePassed`, `ClosedJunk.WaitsForTheConsumersAlsoOfANodeThatLacksItsEnd`.

**Cost.** None. The record of the fork stays.

## Rival rosters that gave one id to two producers

**How it showed.** A member saved a batch under the roster that later lost. The winner listed another key under that producer's id, so the batch, which had a receipt, was
invalid everywhere, and the stream stopped for good.

**Cause.** An id had one key, which may never change. And a node left its roster for one that did not allow what it had saved.

**Fix.** A producer's entry can list `rival_keys`. Only a roster that overrules can add one, with the member's signature, and the id must be revoked, since the keys share its numbers.
`roster overrule` does that. A node no longer follows a roster that drops a producer of its own: the conflict stays, and stays loud. A void roster is left all the same,
and `roster overrule` then keeps its producer for that one version. A retry whose receipt is forgotten gets `OUT_OF_RANGE`, since the number may be the other key's.

**Tests.** *RivalRosters.ThatGiveOneIdToTwoProducersLoseNoBatch*, and the `Overruling` tests.

**Cost.** Both producers must be added anew. Their batches that come late need ratifying, like any revoked producer's. The roster has a new optional field; one without it is encoded as before.

## Rival rosters that gave one id to two newcomers, or a member a new key

**Found by** a second reader of the fix.

**How it showed.** A newcomer saved batches under the roster that later lost, or was void. The winner knew only the other newcomer's key under that id, so no node that lacked
those batches could verify them. If the loser was void, the others delivered them as the other newcomer's, without a word. If each side gave a member another key, the loser's could be dropped alike.

**Cause.** The fix above kept producers, and only those of a member that had one name on both sides.

**Fix.** A node leaves its roster only for one that lists every key of it; and a void one, only for one that lists its newcomers' keys. `roster overrule` carries them over, with their producers.
A void newcomer's key is carried as retired before the first block, so it gains nothing until the governors name its blocks. So is the key of a newcomer who has another id in the winner.

**Tests.** *Overruling.KeepsValidWhatEitherOfTwoNewcomersWithOneIdHasSigned*, *Overruling.IsNotFollowedFromARosterWhoseKeyItDrops*, *Overruling.SettlesTwoNewcomers…*.

**Cost.** The conflict lasts until `roster overrule`, also if the void roster was replaced by name. A retired key may be listed under two ids, though nobody can be given it anew.

## Rival rosters that named different blocks, or gave one newcomer two ids

**Found by** a second reader of the fix.

**How it showed.** Both sides closed a stream, and the loser further on. After `roster overrule`, nodes hid batches that they had delivered, and said that the stream had ended before them.
And a roster that added a newcomer could not overrule one that gave it a further id, since its key would have been listed twice.

**Fix.** `overrule` keeps the later of two ends or retirements, unless the loser has only inherited it. The further id is removed, with the newcomer's key as retired, and in its place one that nobody has.

**Tests.** *Overruling.KeepsTheLaterOfTwoNamedBlocks…*, *Overruling.SettlesANewcomerThatTheLoserGaveAFurtherId*.

**Cost.** To keep the earlier end, the governors must close the stream again, with `--shorten`.

## An end that only the loser had

**Found by** a second reader of the fix, on real processes.

**How it showed.** The loser had removed a member and closed its stream, while it went on saving on the winner's side. After `roster overrule`, nodes hid a batch that a majority had delivered, and said that the stream had ended before it. If the loser had closed it with `--trim`, they erased that batch.

**Fix.** The removal is carried over, but not the end, and `overrule` lists that among what it drops.

**Test.** *Overruling.DoesNotEndAStreamThatMayHaveGoneOn…*.

**Cost.** The governors must close that stream anew.

The same happened the other way round, with an end that only the winner had, and if both sides had removed the member but only one had closed its stream. A reader of the fix found that, and real processes showed the first.
Now an end that one side lacks stays only if the member was removed before they parted. The test is *Overruling.DoesNotKeepAnEnd…*.

## One id, two names

**Found by** a second reader of the fix, and shown on real processes.

**How it showed.** Rival rosters gave one id to north and to south. South saved a batch, and north's side won. Every node then delivered that batch as north's, without a fault.

**Cause.** The id kept the winner's name, since no roster may rename. The governors cannot know who has saved, for either may do so until the conflict is settled.

**Fix.** The roster that overrules names the id `north-or-south`. A node accepts that only of such a roster, for an id that it removes and gives a further key, and only with the old name in front.

**Tests.** *TwoNewcomers.…*.

**Cost.** It narrows P39. The encoding is the same, but an older node refuses that roster, and logs `"north" must keep its name`. So upgrade every node before such a conflict is overruled.

## One id, and one of the two void

**Found by** a second reader of the fix.

**How it showed.** If south's roster was void, north kept the id and the name. A node that held a batch of south's offered it as north's, beside `DISPUTED`, and north could not start.

**Cause.** North was spared, so that whoever completes a withdrawn proposal could not have a member expelled. That bought availability with a wrong answer.

**Fix.** `overrule` removes such an id under both names, as it does for any rival. Nodes that have the replacement still ignore the void roster, so that takes the recovery quorum, and is needed only if a node has followed it.

**Test.** *TwoNewcomers.LeaveItWithBothNamesAlsoIfOneIsAVoidRosters*.

**Cost.** North must join anew, also if south has saved nothing.

## Two producers no longer get one id

**Found by** a developer, who looked for siblings of the wrong code below.

**How it showed.** A void roster's producer had saved, and the replacement added another. That one was told that its first batch was already saved. Between rivals, an old retry got `OUT_OF_RANGE`.

**Cause.** `roster add-producer` counted on from the last id, so both branches took the same, and with it the used numbers.

**Fix.** For a member that is in force, the id follows from the key's hash. Two keys share one about once in two million times.

**Tests.** *TwoProducers.…*.

**Cost.** Such a producer's batches take two bytes more.

## A void producer's numbers

**Found by** the same developer, as what that fix had left.

**How it showed.** By hand, or by an earlier release, a void roster and the chain in force gave one id to two keys. The second producer got `ALREADY_EXISTS` for a batch that was never saved.

**Cause.** A node leaves a void roster without `overrule`, and kept no trace of its keys.

**Fix.** The node notes every key that it has known under an id of its own, in the new record `producers`. Where there are two, it says that it cannot tell. A lost or old disk forgets that record.
So a node that has ever recovered says the same of every added producer whose id does not follow from its key, if any proposal was ever replaced.

**Tests.** *TwoProducersWithOneId.…*.

**Cost.** After a lost disk, such a producer's old retries get `OUT_OF_RANGE` also where no id was shared. Those that still have their receipt get that. `Describe` still gives the highest number used under the id, from which the producer must go on.

## What is left

Two producers could still have one id: by hand, or as newcomers'. [That has its own entry](bug-saved-of-another-batch.md).

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
