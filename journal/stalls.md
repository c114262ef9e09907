# Why streams and starts stood still

About ten of each million seeds of [the fault simulator](fault-simulator.md) ended with a node or a stream that waited for ever. Each was traced on the
code that it failed on. Any change gives a seed another story, so its passing afterwards proves nothing. Each cure therefore has a test that failed without it.
No rule of the oracle was changed for these.

| seeds | cause | rule now | test |
| --- | --- | --- | --- |
| 40864211, 40304431, 50733973, 60066938, 60020420, 60799918 | A peer did not count as a witness of a start, because the attestation that it kept could not be verified. | See below. | `NewKey.…` |
| 40301569 | A member showed a start from before a rewind, which the disk had long overtaken. The node then needed everybody. | An attestation with a lower counter than the disk's is only outbid. | `Restart.IsOrdinaryThoughAMemberRemembersStartsThatTheDiskHasSinceOvertaken` |
| 40008938, 40881249, 40956577 | A liar fenced off its own stream, spoke of a newer roster, and died. That word held the fence for ever. | It counts until the node's roster is beyond doubt. | `FalseClaim.AndABoastOfANewerRosterDoNotOutliveTheirOrigin` |
| 40583932, 40974496, 40471579 | The voters' replies about a revoked producer's block were sent amid the burst of fetched blocks, on links of about 1 Mbit/s. Each new appeal began with the same burst. | The question is repeated (201fc3e). | `Revocation.AsksTheVotersAgainIfTheirRepliesAreLostAmidTheBlocks` |
| 10581954 | The only other voter had trimmed the block in question, though it held later ones. | Any later block vouches for it. | `Revocation.LetsPassABlockOfWhichTheVotersHaveOnlyASuccessorLeft` |
| 40913377 | There was room to check one retry at a time. All the others got the same hint, and came back in the same instant. | Hints are spread. Fifty retries took 1,275 attempts, and now take under 200. | `Saving.RetriesThatFoundNoRoomTogetherAreNotToldToComeBackTogether` |
| 40428011 | Under cuts no neighbour offered to relay, but the origin kept all its uplink for first hops. It sent 100 bytes a second. | Its own relay gets the uplink then. | `Planning.KeepsItsOwnRelayForItsOwnStreamIfNoNeighbourOffersOne` |
| 50822194 | Requests for damage that nobody could mend counted as urgent, and left no credit for a backlog. | Refetches take their turn. | `Requester.GetsToABacklogBesideSmallRefetchesThatAreAlwaysRefused` |
| 50591661, 60403350, 60486088, 60728655 | After a false block a node takes a stream from one member. A liar stayed that member by sending crumbs. | It must move the first gap on by 1,000 bytes in each span of liveness. | `SoleSupplier.IsGivenUpIfItSendsCrumbsOrLeavesTheFirstGapOpen` |
| 50608335, 50679992, 60185074, 60708746 | Two honest members were catching up. The plan guarded a tenth of what they then took in, and not of their links. | The guard goes by the links. | `Planning.GuardsATenthOfAnEqualShareOfTheLinksWhileTwoMembersCatchUp` |
| 60516463 | With memory full, one stream at a time may finish a block. The turn went to the first that asked, and streams ask in the order of their ids. Three liars with low ids had all 17 turns in 40 s. | Turns go round, and a stream that wastes its turn is put back. Switched on in the middle of the same story, this ends it. | `Favour.GoesRoundAllStreamsThoughTheFirstTwoNeverEndABlock` |

## Who is a witness

A start needs a majority that remembers the node. Three rules were tried.

1. **The peer judges.** It gave up its standing when what it kept did not verify under its own roster. With an old roster that was wrong both ways: it
   distrusted a new key, and trusted one that had been retired, for which the starting node had no use.
2. **The starting node judges, and wants a valid signature** (6305a30). Then every peer had to get a fresh attestation before the next restart, and
   two changes made them repeat it (6305a30, 1071d60). The next million found three new stalls: a peer that had been down all along, and two
   origins whose own garbage had spoiled a signature.
3. **The starting node judges only news** (2be4f38). A peer that shows nothing newer than the disk says what a peer with nothing to show says, whoever signed it.
   Only news that cannot be verified costs a witness. This needs no repetition, and checks no signature in an ordinary start.

## A wrong step

The guard at first also went by the link of a member whose host was slow (f0424ab). A network that had lost half of its cores then made 530 requests for
repairs a second, where its test allows 500; leaving slow hosts out gave 320. A backlog passes, and a slow host does not.

## Still open

| seeds | what is known |
| --- | --- |
| 60778974 | A liar's blocks of a revoked producer wait for the voters, 1.7 s at a time. Blocks that have been cut cannot be pushed out, and these took 38 of 47 kB, which is more than live chunks may use. So honest chunks were dropped, and fetched again within 30 ms. A cap on what a stream may have cut would cure it, but appeals and adoption both look at later blocks, so it needs care. |
| 10885448, at ba33a44 | The network grew from four to seven while only two members had stored a floor, which then needed three. The others do not sign it again before all have confirmed it, and the newcomers cannot, as they lack the blocks below it. Those were left only at members to which lasting cuts had closed their paths. Repairs are not forwarded. |
| 70471613, at 2f45742 | Two of three hubs forward nothing. A member sent 56 of 59 heartbeats to its nearest hub, one of these, though it heard the others through the honest one. It changes hubs only when the addressee stops echoing it, and an echo counts for two to four spans of liveness. So the odd detour keeps it at that hub, and is too rare for a lease: saving comes and goes. Asking for a fresher echo was not tried. |
| 40369020 | Slow, not stuck. With 12% of loss and a member that sends garbage, a downlink of 62 kB/s got about 11 kB/s. |

A liar that was the sole supplier could hold a block up, for as long as it took to send that block at 1,000 bytes in each span of liveness.
That was [H11](bug-h11-withheld-streams.md), and 70471613 was [H15](bug-h15-withholding-hub.md). Seed 70300452, once listed here, was [mended in the simulated operator](fault-simulator.md) (5b75d97).

## What custody lost

Custody and the engine went from 8,555 lines to under 8,300, these cures included.

- `CatchUp` repeated what the feed knew. One field of the feed's stream replaces it, and one setter five.
- Three parts each copied fields out of a peer's last note. They now read the note.
- Six tables by member, each with its own resizing and bounds, are `MemberMap`.
- The fork detector had two paths for examining a seal and two for giving up a damaged end. It has one of each.
- The inbox serves floors and proposals, so their owners no longer know of downloads.
