# A security read

Read by somebody who had not written it: the key exchange, sealing and replay window (`src/net`); keys, signatures, rosters and
their decoders (`src/ledger`); notes, letters, parcels and what a start does with them (`src/custody`, `src/engine`); the API and
HTTP; key files and logs; the stores' envelopes, manifests and records. Of `src/multicast`, only the couriers. OpenSSL, gRPC and
CivetWeb were taken on trust. No format changed.

**Sound.** Each session and direction has its own key, and counters cannot wrap. Every signed digest begins with the network and
a tag that is no prefix of another. TLS signs longer messages than any digest, so it can share the identity key. The binary
decoders check lengths before they allocate. Key files are made with mode 600, and no secret reaches a log.

## Fixed

The decoders were well fuzzed. The trouble was in messages that are well formed and untrue, so `src/engine/liar_test.cpp` now
has a member that says whatever a test likes. The first eight were shown by a test that failed before the fix.

| who | could | now | test |
| --- | --- | --- | --- |
| a member | stop a restarting node **for good** with one note: it named the highest credible incarnation or counter, the node went above it, and from then on disbelieved every honest answer | numbers just above the node's own, or a majority's, are credible too | `LiarAboutNumbers.…` |
| a member | hold off the roster that removes it, by dripping a false one for hours; and keep any checkpoint from a wiped node | after a lease, a second holder is drawn by lot | `Liar.CannotHoldOff…`, `Liar.CannotKeep…` |
| a client | crash the node with an unsigned roster of one key, `a.a.a.…`, which overflowed the stack in toml++ | dots on a line are bounded | `Hostile.ARosterThatNests…` |
| an outsider | take all places in the key exchange from 128 addresses | callers from members' addresses displace others | `…StrangersFromManyAddresses…` |
| a member | hold up a start without being named, so that nobody knew whom to waive | status names it | `LiarInAnAnswer.…` |
| a member | use up the reads with which forks are found, and have any number of proofs checked | a ration for each peer | `Liar.CannotUseUpTheAnswers…` |
| a client | make the node take 488 MB with a cursor of empty positions | a size limit for each call | `Hostile.ARequestOfMillions…` |
| the operator | by a slip, free a member's id or bring a former member back | such a roster is refused | `RosterChain.KeepsEveryIdTaken…` |
| a member | sign a checkpoint at an offset that no frame can carry, so that others' reports of what they hold became malformed | refused | `FalseCheckpoint.BeyondTheEndMovesNobody` |
| a member | cost 9,000 signature checks with 1 MiB of unsigned blocks | the run is searched by halves | `VerifyRun.…` |
| a local user | read a key file that was opened up by mistake, with only `doctor` to say so | a warning at each start, for the TLS key too | `Secrets.…` |

**A fork behind a waiver** was not always proven. If the holder had trimmed, the proof is a later incarnation at a lower height. But
a node that has lost its disk and hears only forgetful peers counts its starts from one again, so its incarnation could be the lower. The
test passed because it saved until the heights met. A recovery with a waiver now leaps ahead, and the test saves nothing more.

## Fixed later

| who | could | now | test |
| --- | --- | --- | --- |
| a thief of an older key | extend or halt that member's stream | [the roster retires the key](removed-members.md) at a height | `Thief.…` |
| a client | make any call | roles, by the name in its certificate | `Access.EachRoleOpensItsOwnCallsAndNoOthers` |
| a courier | keep a dead member alive, or bring back its old notes | a carried heartbeat must echo a recent one of the addressee's | `Hoarder.…` |
| a member | put off a repair for half an hour, with one false stamp | the wait is bounded | `Requester.SoonAsksAgain…` |

The echo costs four bytes a heartbeat, and no hashing. A clock in the tag would have cost none, but nodes trust no clock. Were the echo required of
a member's very first heartbeat too, a thousand members would need another five seconds to find each other; so that one counts, without its note.

## A second read

All of `src` but `measure` and `plan`, and both clients. It found nothing in the stores or the transport. What it found lay at the edges, where
the fault simulator does not reach.

| what was wrong | now | test |
| --- | --- | --- |
| With a stolen key, a member could hand a starting node a checkpoint of its own stream that it stored, could not read, and aborted on | checked when it comes | `Liar.CannotMakeANodeTake…` |
| A wiped node, back on the roster in its file, told a subscriber that a member had never existed, and a producer that its key was unknown. Clients take both as final | they wait for the recovery | `LostRoster.…` |
| The Python producer said "refused" of a batch with a kept number when it could not reach the node, though an earlier process may have saved it | "outcome unknown" | `python_client_test.py` |
| A member could write a weight into its own entry, which the operator then signed unawares | refused | `Joining.AMemberCannotSlip…` |
| A new key's file was synced, but not its name | both | `KeygenCommand.…` |
| Status called honest members suspect until a restart. Chunks that do not arrive, and too many requests, counted like proof | [strained](../docs/monitoring.md), for a minute | `Diagnosis.SuspectsOnlyOnProof` |

The last was seen on separate machines, whose links were narrowed for each region apart. A relay's chunks then go missing in one region, two
receivers there ask the origin, and that is all that the origin ever sees of withholding. This follows from the code; the run was not repeated.
Such a relay is still avoided for a while, which is right whatever the cause.

## Left, and stated in [the threat model](../docs/limits.md#threat-model)

- **Relays do not police an origin's share.** A member that ignores its share can as well flood the others' downlinks itself, so a rule in the
  relay would close nothing, and would refuse honest bursts.
- **Roles need TLS, and clients of one role have no fair shares.** On plain loopback a client has no identity.
- **The operator's key could not be changed in service**, since a thief could have signed a handover too. [Governors](governing-the-roster.md) have since replaced that key.
- **HTTP does not check the host name.** Probes and scrapers come under names that the node does not know.
