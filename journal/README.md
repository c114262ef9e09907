# The journal

Why Tallyrun is as it is. Each entry has a problem, the options with their figures, and the wrong guesses. An entry is true
of the commits that it names; [the documents](../docs) say what holds now. "The starting design" is the sketch that came
before any code. To begin, read the first three.

## Moving bytes

| entry | the question |
| --- | --- |
| [Trees of depth two are enough](shallow-trees.md) | How can a small uplink get its fair rate? |
| [Paced UDP, not TCP](transport.md) | Why write a transport? |
| [A stream is bytes](streams-of-bytes.md) | What must the multicast know of blocks? |
| [Reading a link's capacity off its queue](measuring-capacity.md) | How fast may a node send, when nobody says? |
| [Telling jitter from a queue](jitter.md) | Why did 20 ms of jitter stop the network? |
| [Starting on a link that nobody declared](unknown-links.md) | How is a link found in seconds, and after a restart? |
| [Prices instead of a global plan](relay-prices.md) | How are relays shared out without agreement? |
| [Making the control system predictable](control-owners.md) | Who may write what, and what did tidying change? |
| [When a link collapses](collapsing-links.md) | How are the batches in flight saved from being late? |
| [Networks that nobody tuned for](unseen-workloads.md) | Where do the promises of speed fail? |
| [Near relays](relay-choice.md) | Which relay gets the next chunk? |
| [Where the slowest batches wait](where-batches-wait.md) | What made surges, large batches and far origins late? |
| [A stalled relay](stalled-relays.md) | When is a chunk sent another way? |
| [Repair from the nearest holder](loss-repair.md) | Resend or parity, and from whom? |
| [Neighbours say what they have](lazy-push.md) | How is a loss found when its announcement is lost too? When is a path congested? |
| [Each path's MTU](path-mtu.md) | How is a black hole seen, and when are jumbo frames too large? |
| [Catching up without making it worse](catching-up.md) | How does a member come back to a full network? |
| [Sharing a full downlink](sharing-a-downlink.md) | Why did one short stall cost seconds at full rate? |
| [One budget for the downlink](one-downlink-budget.md) | Who decides what is live and what is repair? |
| [How far one member may slow the rest](the-receiver-floor.md) | What is a tenth, when a third may lie? |
| [What the multicast believes](hearsay-in-the-multicast.md) | Where did one member's word still win? |
| [Nobody spoils or hoards anonymously](fair-shares.md) | How are memory, relays and repairs shared with a cheat? |
| [Why a huge batch stood still](huge-batches.md) | What starves one large batch in a full network? |
| [All pairs talk, but few pairs meet](hubs-and-couriers.md) | How do a thousand members hear of each other? |
| [When fifty of a thousand come back](fifty-come-back.md) | Why did a restart take five heartbeats, and slow everybody? |
| [Loss that depends on size: retreat first, and test afterwards](loss-by-size.md) | What if a path loses only some large packets? |
| [Overload fed itself, and limits stuck](overload-feeds-itself.md) | Why did a thousand late members never recover? |
| [A slow replica disk becomes backpressure](slow-replica-disk.md) | How is a disk noticed that hides behind the page cache? |
| [What is sent must be acknowledged](validating-paths.md) | How does a pair find an address that works? |
| [Carrying votes](carrying-votes.md) | How do votes reach everybody cheaply? |
| [Queues in place of prices, shares and grants](queues-as-prices.md) | How are two hundred uplinks filled? |
| [A lost region, and the last tenth of load](a-lost-region.md) | Why did the survivors halve, and where do batches wait near saturation? |
| [Rare heartbeats, and what a thousand members still cost](rare-heartbeats.md) | Must every member talk to every other? |
| [Remembering a link's limit](remembering-a-limit.md) | How is a policer found, and why do random networks miss the promise? |
| [Parity across a block's relays](parity.md) | Does it beat hedges and second requests on a lossy network? |
| [Long blocks, and the last tenth of load](long-blocks.md) | Which chunk does a relay send first? |
| [The time to a commit](time-to-commit.md) | Where does a committed reader's time go, on networks that nobody tuned for? |

## Keeping batches

| entry | the question |
| --- | --- |
| [A save takes two syncs](torn-or-damaged.md) | Was a bad last record torn, or damaged? |
| [Shared segments](segments-and-index.md) | How are a thousand streams stored and found? |
| [Retries, when most numbers are never saved](retries-with-gaps.md) | How is a repeat known, in bounded space? |
| [A stolen node must not invent payments](valid-batches.md) | How do all members judge a batch alike, and what does it cost? |
| [One stream's trouble](stream-faults.md) | How is a reader told, without stopping it? |
| [Where a removed member's stream ends](removed-members.md) | Who may say that a stream, or a key, is over? |
| [An origin only proposes a trim](who-may-trim.md) | What keeps a false checkpoint from erasing a stream, or hiding a fork? |
| [Proof in place of hearsay](proof-in-place-of-hearsay.md) | On whose word may a node erase, skip or doubt? |
| [Making a revocation bind](binding-a-revocation.md) | How is a thief's block told from a late one? |
| [Who may change the roster](governing-the-roster.md) | What stops one key from impersonating a bank, or two rosters from coexisting? |
| [Check a roster, then parse it](check-then-parse.md) | How does a node read a chain of rosters from a rival without being killed by it? |
| [Withdrawing a proposal](withdrawing-a-proposal.md) | A signature cannot be taken back. What keeps a replaced proposal from coming into force? |
| [The short rewind cannot be closed for free](short-rewinds.md) | Can a node always tell that its disk is old? |
| [A block that was replaced is still signed](replaced-blocks.md) | How does a member tell it from the true one? |
| [What a model found in the rules for votes](modelling-votes.md) | Do certificates survive lost disks and new voters? |
| [Certificates, and one order of all streams](certificates-and-cuts.md) | What does a voter sign, and who can sway the order? |
| [Health without time-outs](health-without-time-outs.md) | When may a node call itself healthy? |
| [A store that does not age](index-files.md) | How does a step stay cheap among a million segments? |
| [Opening the stores of earlier releases](migrating-stores.md) | How far back can a store be followed? |
| [A stream whose trouble has no proven cause is stalled](stalled-streams.md) | What is a reader told when the cause is unknown? |
| [Formats that can change](tagged-formats.md) | What is protobuf, and what stays packed? |
| [Commit points and certificates inside the node](commit-points.md) | How does a node learn what is committed? |
| [Releases and keepers](keepers.md) | Who holds what an absent member lacks? |
| [Voters that catch up, and handovers](voters-that-catch-up.md) | When may a node that has started vote again? |
| [Times in blocks, and archives](archives.md) | What can an auditor check without a node? |
| [One kind of start](one-kind-of-start.md) | What replaces fences, void blocks and waivers? |
| [Breaking epochs](breaking-epochs.md) | What did real processes show of starts by quorum? |
| [Orphans](orphans.md) | Who saves again what a start has left behind? |
| [Committed reading by default](committed-reading.md) | How does a reader learn why it waits? |
| [A quorum remembers the consumers](consumers-by-quorum.md) | What replaces witnesses and `(lost)`? |
| [A sync that costs what has changed](amending-the-manifest.md) | How can a manifest be amended, and a torn copy still be recognised? |
| [Freeing the segments that a kept stream shares](compaction.md) | Segments of their own, or compaction? |
| [Revocation by position, modelled before it is built](modelling-freezes.md) | Which readings of a freeze break agreement? |
| [Revocation by position](revocation-by-position.md) | What replaces vouching, ratifying and disputes? |
| [Rosters that the voters commit](committed-rosters.md) | What keeps two rival rosters from both taking effect? |
| [Failover to a second node](failover.md) | Who chooses between two nodes of one member? |
| [Breaking failover, committed rosters and freezes](breaking-failover-and-freezes.md) | How did second sites lose committed batches? |
| [Why a wiped node took a minute to start](slow-starts.md) | What does a start wait for? |

## The process

| entry | the question |
| --- | --- |
| [Sealing](sealing-datagrams.md) | How are datagrams encrypted, for one peer or a thousand? |
| [When the engine's thread wakes](waking-up.md) | Where does an idle node's CPU go? |
| [A busy host is not a stalled one](short-of-cpu.md) | Why did a thousand nodes on one machine collapse? |
| [Why a late host left its uplink idle](a-late-host.md) | What does a node do when it is short of CPU? |
| [Which threads serve the API](api-threads.md) | Callbacks or completion queues? |
| [Turning a shortage of CPU into backpressure](host-backpressure.md) | Why did a full machine queue, instead of admitting less? |
| [One host controller, and a budget for retries](one-host-controller.md) | Why did a thousand nodes collapse a second time, and what does a node cost? |
| [A cheaper node](a-cheaper-node.md) | Which fixed costs could go, and which stalls were the lab's own? |
| [Checking signatures against known keys](known-keys.md) | Is it worth writing curve arithmetic? |
| [What a client can cost a node](api-memory.md) | What bounds slow and hostile clients? |
| [Ten gigabits a node](full-rate.md) | What holds a node back on fast links? |
| [Where the time goes at the true rates](true-rates.md) | What does a byte cost, and which of that can be avoided? |
| [What one real member needs](one-real-member.md) | How large a machine must a bank buy? |
| [Many payments in one batch](records.md) | How are payments packed, compressed and answered? |
| [Single datagrams: pack them, sort them, and shard by peer](several-sockets.md) | How are single datagrams read at full rate? |
| [Which user is calling?](who-is-calling.md) | How are other users of the machine kept out? |
| [Taking the bytes off the engine's thread](bytes-off-the-engine.md) | What stopped a member at 1.4 GB/s? |
| [From a verified block to the disk and the subscriber](direct-writes.md) | `O_DIRECT`, more writers, or `sendfile`? |
| [Catching up from a disk](reading-old-blocks.md) | Why is a backlog that no cache holds slow to fetch? |
| [Small batches: signatures eight at a time](eight-at-a-time.md) | What does a small batch cost? |
| [A node's surroundings](a-nodes-surroundings.md) | What do a blocked log, a proxy or a container do to a node? |
| [Founding with TLS, and keys on tokens](keys-and-founding.md) | How do members get their keys and certificates? |
| [The tarball](the-tarball.md) | How does the program run in an empty root? |
| [What a node costs at small rates](small-rates.md) | Where does the CPU of sixty and a thousand members go? |
| [Fewer threads, and a cheaper byte](threads-follow-the-load.md) | Why did hosts throttle themselves at the true rates? |
| [Real rates on an older processor](the-cut-at-the-opening.md) | What held the fastest member back, and what does a byte cost? |
| [Testing an upgrade to a release that does not exist](rolling-upgrades.md) | How do two builds come to differ on the wire? |

## Bugs

One entry for each bug that was found at 88358b7 or since: how it showed, its cause, the fix, its test, and what the fix cost.
An L lost data or gave a wrong answer, an S was a crash or a security hole, and an H was a hang. The open ones are in [the known issues](../docs/known-issues.md).
[What the fixes cost](what-the-fixes-cost.md) sums them up, in speed, availability and formats.

| entry | what happened |
| --- | --- |
| [L1](bug-l1-old-disk.md) | An old disk passed for the current one. |
| [L2](bug-l2-read-errors.md) | One passing read error lost saved batches. |
| [L3](bug-l3-planned-removal.md) | A planned removal took away the second copy of a batch that a majority held. |
| [L4](bug-l4-receipts-without-replicas.md) | Receipts went on while no peer could store the stream. |
| [L5](bug-l5-returning-holder.md) | A waived holder that returned in time still forked the stream. |
| [L6](bug-l6-delivered-unsynced.md) | Ledgers read batches that their nodes had not synced. |
| [L7](bug-l7-halted-origin.md) | A halted origin refused the retry of a saved batch. |
| [L8](bug-l8-other-content.md) | `submit` saved other content than it was given. |
| [L9](bug-l9-false-outcomes.md) | The command and the libraries reported outcomes that were false. |
| [L10](bug-l10-partial-commit.md) | After a lost disk, a commit of one stream hid the loss of the others. |
| [L11](bug-l11-forgotten-consumers.md) | A wiped node forgot its consumers in silence. |
| [L12](bug-l12-consumer-skips.md) | A consumer skipped, repeated, or was trimmed past. |
| [L13](bug-l13-no-tip.md) | `roster close --amend` and `retire-keys --amend` used block 0. |
| [L14](bug-l14-no-past.md) | Members that had all lost their disks began again at sequence 1, unasked. |
| [L15](bug-l15-expelled-tail.md) | An expelled member's last batches were lost, although it was in reach. |
| [L16](bug-l16-void-removal.md) | A removal that turned out void was not undone. |
| [L17](bug-l17-not-found.md) | A node said "not found" of a batch that it had delivered. |
| [L18](bug-l18-honest-relay-suspect.md) | An honest relay was called suspect, for bytes that its origin had lost or falsified. |
| [L19](bug-l19-advice.md) | Status advised giving up intact batches. |
| [S1](bug-s1-one-datagram.md) | One datagram ended any node that was reached over IPv6. |
| [S2](bug-s2-retired-key-fork.md) | A member forked its stream unseen, with its retired key. |
| [S3](bug-s3-members-exhaust-memory.md) | A member exhausted another's memory, in four ways. Where each frame, note and message is charged. |
| [S4](bug-s4-clients-exhaust-memory.md) | A client exhausted a node's memory, in three ways. Where each call is charged. |
| [S5](bug-s5-idle-connections.md) | An outsider's idle connections ended the API, and failed a store. |
| [S6](bug-s6-paused-voter.md) | One paused voter voided a revocation. |
| [S7](bug-s7-void-blocks.md) | A lost block that turned up again halted an honest stream for good. |
| [S8](bug-s8-silent-member.md) | One silent member kept a stolen key from being retired. |
| [S9](bug-s9-bad-page.md) | One unreadable page made every start fail. |
| [S10](bug-s10-one-request-freezes.md) | One request froze the API, the probes or the key exchanges. |
| [S11, the log](bug-s11-fork-allowance.md) | A member could use up the allowance of the log for forks. |
| [S11, the reload](bug-s11-reload.md) | SIGHUP applied no change of roles or TLS files. |
| [S11, the cursor](bug-s11-short-mark.md) | A cursor compared only eight bytes of a hash. |
| [H1](bug-h1-rotation-lock-out.md) | A key rotation locked its member out. |
| [H2](bug-h2-slow-names.md) | Two slow DNS names stopped all key exchanges. |
| [H3](bug-h3-gathered-twice.md) | A large block was gathered, thrown away, and gathered again. |
| [H4](bug-h4-other-programs.md) | Nodes throttled themselves for other programs' CPU. |
| [H5](bug-h5-large-batches.md) | Large batches from many origins collapsed a healthy network. |
| [H6](bug-h6-unused-uplinks.md) | Uplinks that fell and came back stayed unused. |
| [H7](bug-h7-slow-reader.md) | A slow reader never got past a large batch, and kept the node from stopping. |
| [H8](bug-h8-payloads-against-the-store.md) | A payload could keep its block from being mended, or slow the others' starts. |
| [H9](bug-h9-full-disks.md) | Full disks never emptied, and one disk stopped the other. |
| [H10](bug-h10-growth-after-a-trim.md) | Growth after a trim stopped a stream. Under the first fix, hostile elders could have a newcomer skip batches. |
| [H11](bug-h11-withheld-streams.md) | A member withheld an honest stream: by a false length, as its sole supplier, or by a flapping queue. |
| [H12](bug-h12-members-occupy-threads.md) | A member occupied another's threads, with as little as 10 kB/s. |
| [H13](bug-h13-obstruction.md) | A member held up a recovery in spite of waivers, and kept a restarted node unready. |
| [H14](bug-h14-false-echoes.md) | One liar of five pinned every uplink. |
| [H15](bug-h15-withholding-hub.md) | A hostile hub interrupted saving, and under cuts a chain of paths was not found. |
| [H16](bug-h16-junk-stays.md) | `close --trim` erased a stream at one node only. Rival rosters stopped a stream for good, and gave two members or producers one id. |
| [H17](bug-h17-idle-cores.md) | Healthy networks missed their optimum, with cores idle. |
| [H19](bug-h19-audit-kills-its-client.md) | The audit killed its own client with an early signal, and had other faults of its own. |
| [absent through rotations](bug-absent-through-rotations.md) | A member that was away while all its peers rotated their keys, or moved, was locked out. |
| [a moved member](bug-moved-member.md) | A new address that was applied at the moved member's own node never spread. |
| [healthy too soon](bug-healthy-too-soon.md) | A node called itself healthy with nothing of a dead member's stream, and a stream was closed there. |
| [where reading begins](bug-where-reading-begins.md) | `oldest` and `new` meant sequence 1 on a new or wiped node, and were refused while a start waited. |
| [a widened consumer](bug-widened-consumer.md) | After a wipe, a commit turned a consumer of some streams into one of all. |
| [removed too soon](bug-removed-too-soon.md) | A consumer that was removed during a recovery came back as `(lost)`. |
| [slow ends of a producer](bug-slow-ends.md) | A slow link or a slow reader of receipts made saved batches unknown, and the Python producer was slow to return. |
| [a short copy of a closed stream](bug-short-copy-of-a-closed-stream.md) | Its readers waited in silence while the copy was kept for another consumer. Damage across its end is not mended: that is open. |
| [a dead member's damage](bug-damage-of-a-dead-member.md) | It is not mended if it reaches a block that only this node had. Open. |
| [a log that came back](bug-log-that-came-back.md) | A node erased saved batches from its own log, after one start without its disk. |
| [passing damage](bug-passing-damage.md) | A disk that misread for a while cost intact blocks. A store could also join two histories of a stream. |
| [a stripped signature](bug-stripped-signature.md) | Applying a roster again did not add the signatures that it had lost on its way. |
| [the index](bug-index-outside-the-limit.md) | The store's index lay outside the memory limit. |
| [a stretched lease](bug-stretched-lease.md) | One member could nearly double the time for which a node saved without a majority. |
| [the tools](bug-small-faults-of-tools.md) | `verify`, `doctor`, `consumer list` and some roster commands overlooked things. |
| [full disks](bug-closing-at-full-disks.md) | A stream could not be closed where it had filled the disks, or was closed too early there. |
| [moved back](bug-named-block-moved-back.md) | `ratify` or `retire-keys`, repeated at a node that lagged, took back what the governors had let stand. |
| [closed short](bug-closed-short.md) | `roster close` ended a stream before a batch that a member in reach held. No alert covered a former member's stream. |
| [an outdated end](bug-outdated-end.md) | A wiped node believed the end of a stream in its old roster. |
| [full for good](bug-full-for-good.md) | A full replica disk was never trimmed, since no waypoint lay within it. Waypoints outgrew their record. |
| [no floor past damage](bug-no-floor-past-damage.md) | After a restart, no node could make the governors' floor above a recent damaged block. |
| [tail into a socket](bug-tail-into-a-socket.md) | In ksh, a consumer skipped what its reader had left unread. With a backlog it committed nothing for minutes. |
| [repeat in doubt](bug-repeat-in-doubt.md) | "Look in the stream, then submit it again" saved a payment twice. Two other messages of `submit` misled. |
| [tools that misled](bug-tools-that-misled.md) | `consumer list` blamed a current consumer, `verify` passed a lost origin log, and the example began from too old a backup. |
| [answers too sure](bug-answers-too-sure.md) | A halted origin denied a delivered batch, `tail` took a name from an old roster, and two smaller ones. |
| [old manifest renewed](bug-old-manifest-renewed.md) | Read errors in two starts in a row made a node void its last saved block. |
| [starved repair](bug-starved-repair.md) | A host that was short of CPU hardly fetched, and the origins did not slow down for it. A large block that was mended late is open. |
| [a thousand syncs](bug-thousand-syncs.md) | The fix for L6 wrote 200 kB for each block among a thousand members, and `thousand` refused batches. |
| [a large block read again](bug-large-block-read-again.md) | Holders read a whole block of 16 MiB for every part that was asked of it. |
| [slow when scarce](bug-slow-when-scarce.md) | On a narrow link or with little memory, a member fetched far more slowly than it could. |
| [own stream unoffered](bug-own-stream-unoffered.md) | A node that restarted alone offered none of its own stream. A removed one answered no retry. |
| [revoked, then refetched](bug-revoked-then-refetched.md) | A member that had lost its replicas called an honest origin's old block invalid. Two such cases are open. |
| [a roster confirmed early](bug-roster-confirmed-early.md) | `roster apply` answered before the roster was on a disk. |
| [calls that failed](bug-calls-that-failed.md) | Python's first call after a restart failed, and clients without a role could take all slots. |
| [a stop on a slow disk](bug-stop-on-a-slow-disk.md) | A SIGTERM that was not stored made the next start wait for every member. |
| [read, and taken for committed](bug-read-taken-for-committed.md) | After a break, a library's subscriber had its node store what it had only read. |
| [a tail that lags](bug-tail-that-lags.md) | `tail --consumer` read one block a second, and aborted when a long line could not be written. |
| [bloated hellos](bug-bloated-hellos.md) | TLS handshakes took a node far beyond its memory. |
| [costly handshakes](bug-costly-handshakes.md) | One outsider kept every new client out of the API. |
| [a read on the API's thread](bug-read-on-the-api-thread.md) | A hung disk, or a reader's cursors, froze receipts, status and `/livez`. |
| [two full members](bug-two-full-members.md) | Each had filled its disk with another stream, and nothing was ever trimmed again. |
| [large checkpoints](bug-large-checkpoints.md) | A stream with thousands of producers was never trimmed, and nothing said why. A liar could make a node hold a false floor whole. |
| [damaged elsewhere](bug-damaged-elsewhere.md) | A member that lacked a block of which every copy was damaged told nobody, and called itself healthy. |
| [awaited again](bug-awaited-again.md) | A C++ producer's `await` failed for ever once an old receipt was trimmed. |
| [a name that followed late](bug-name-followed-late.md) | A node that had moved behind its DNS name stayed cut off for up to an hour. |
| [a lower floor](bug-lower-floor.md) | After a second, lower floor, or that of a rival or void roster, Await called a batch held that a member had given up. |
| [a queued trim](bug-queued-trim.md) | A trim that waited for a slow disk erased what a new consumer held. |
| [an unchecked floor](bug-floor-unchecked.md) | `roster floor` at an origin erased saved batches that only it had, or halted it. |
| [commits after a fork](bug-commits-after-a-fork.md) | A forked stream made a new consumer's commits of other streams fail for good. |
| [spoiled floors](bug-spoiled-floors.md) | A record with both copies damaged, of floors or another, was not mended. Two others, taken for blank, gave wrong answers. |
| [a void producer](bug-void-producer.md) | The saved batch of a void roster's producer stayed invalid after `overrule`. |
| [invalid after ratifying](bug-invalid-after-ratifying.md) | Readers were told `INVALID` while a node was still tracing back from the ratified block. |
| [losses unseen](bug-losses-unseen.md) | `close --trim` erased what a live member lacked, and `--shorten` accepted losses that nobody had been shown. |
| [a long chain](bug-long-chain.md) | Copies of a long chain of rosters pushed each other out of memory, so that none arrived. |
| [silent rivals](bug-silent-rivals.md) | Two sides that had removed each other went on apart, and reported no conflict. |
| [a fault before its batches](bug-fault-before-its-batches.md) | A subscriber failed at `INVALID` before it had handed out the last valid batches. |
| [lost uptime](bug-lost-uptime.md) | A node that was killed counted as new beyond its first retention. |
| [others](bug-found-by-new-seeds.md) | New seeds of the fault simulator found more, most of them in these fixes. |
| [commits that skip](bug-commits-that-skip.md) | Three ways in which a commit made a consumer skip or repeat. |
| [orders erased sound copies](bug-orders-erased-sound-copies.md) | The governors' orders erased sound copies. |
| [refusals unnoticed](bug-refusals-unnoticed.md) | Python's `with Producer` ended well though batches were refused. |
| [replays starve the ledger](bug-replays-starve-the-ledger.md) | Replays starved the live ledger. |
| [saved of another batch](bug-saved-of-another-batch.md) | "Already saved" was said of another producer's batch. |
| [trim inside the sync](bug-trim-inside-the-sync.md) | A large trim paused saving and delivery. |
| [waiver replaced a batch](bug-waiver-replaced-a-batch.md) | A waiver replaced a batch that a majority held. |

## Finding out

| entry | the question |
| --- | --- |
| [Switching each mechanism off](mechanisms.md) | Which of the multicast's 45 mechanisms does anything need? |
| [The fault simulator](fault-simulator.md) | What did random faults break? |
| [Why streams and starts stood still](stalls.md) | What did the seeds that never finished have in common? |
| [An adversary that finds its own lies](the-adversary.md) | How does a simulator find attacks that nobody thought of? |
| [What the audits found](audits.md) | What did real nodes get wrong, seen from outside? |
| [Checking the promises](promise-checks.md) | Which of the frozen promises did each run keep? |
| [A security read](security-read.md) | What can a liar do? |
| [What the operator's drills found](what-the-drills-found.md) | What broke when the guide was followed? |
| [An emulator that nodes cannot tell from a network](emulator.md) | How does one machine span the world? |
| [Power loss by undoing](power-loss.md) | How are unsynced writes really lost? |
| [Seeing "durable" from outside](lab-durability.md) | How is a missing sync caught? |
| [Intervals, not instants](lab-sightings.md) | How can late clients prove an order? |
| [Checking the fixes for ten losses and wrong answers](checking-the-ten-fixes.md) | Could a second reader break them? |
| [What the lab costs](lab-cost.md) | Where does the lab's CPU go? |
| [The figures with votes](figures-with-votes.md) | What do `thousand`, `true-rates` and one member reach on real nodes? |
| [Where the lab flattered the node](lab-flattery.md) | Where was the lab kinder than a real host? |
| [A quicker check](a-quicker-check.md) | Why did CI take 28 minutes? |
| [Trying to break keepers, voters, direct writes and the archive](breaking-keepers-and-voters.md) | What did a second reader break in them? |
| [Late hosts in the lab](late-hosts-in-the-lab.md) | Why did the tail of `true-rates` grow, and how does this build compare with the first release? |
| [Two hundred and a thousand members on separate machines](separate-machines.md) | What do real nodes show once they have cores to spare? |
| [Earlier builds on separate machines](earlier-hosts.md) | What was measured there before votes? |
| [The final figures, beside the first release](final-figures.md) | What did quorums cost, and what did the work on the data path gain? |
| [Tests that failed now and then](unsteady-tests.md) | Which measured the machine, and which raced with a vote? |
| [A first walk through the manual](a-first-walk.md) | What did a newcomer find missing? |
| [The benchmarks of earlier builds](earlier-benchmarks.md) | What was measured before votes? |

[trade-off-runs.csv](trade-off-runs.csv) has the simulated runs behind the choices of relays, repair and stalls, and
[mechanism-runs.csv](mechanism-runs.csv) those in which a mechanism was switched off.
