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
| [Pivotal voters](pivotal-voters.md) | Which receivers does a commit wait for, and can they skip the queue? |
| [Quick votes](quick-votes.md) | How can votes leave sooner, and yet take fewer bytes? |
| [Planning a committee](planning-a-committee.md) | Who should vote, if not all do? |
| [Queues in place of prices, shares and grants](queues-as-prices.md) | How are two hundred uplinks filled? |
| [A lost region, and the last tenth of load](a-lost-region.md) | Why did the survivors halve, and where do batches wait near saturation? |
| [When a region falls, and when it returns](a-region-returns.md) | What made the bystanders late, if not the links? |
| [Rare heartbeats, and what a thousand members still cost](rare-heartbeats.md) | Must every member talk to every other? |
| [Remembering a link's limit](remembering-a-limit.md) | How is a policer found, and why do random networks miss the promise? |
| [Parity across a block's relays](parity.md) | Does it beat hedges and second requests on a lossy network? |
| [Long blocks, and the last tenth of load](long-blocks.md) | Which chunk does a relay send first? |
| [The time to a commit](time-to-commit.md) | Where does a committed reader's time go, on networks that nobody tuned for? |
| [Why half of all full networks missed the promise](riders-and-surges.md) | What do narrow links, full downlinks and shallow buffers cost, and what mends it? |
| [Slow relays, and loss that is not what it seems](slow-relays.md) | What keeps small relays busy among two hundred members, and when is a loss the link's own? |
| [What would shorten a commit](shortening-a-commit.md) | Which waits lie between a commit and its floor, and what would each lever gain? |
| [Where the time goes](where-the-time-goes.md) | Phase by phase, what do two hundred and a thousand real members wait for? |
| [Half an hour in which somebody is always down](somebody-is-down.md) | Do sixty real nodes catch up and free their disks with no operator? |
| [Where sixty members wait](where-sixty-wait.md) | Why were real commits 65 ms later than simulated ones? |
| [Narrowed paths](narrowed-paths.md) | Why does repair collapse behind one, and what else breaks the promise? |

## Keeping batches

| entry | the question |
| --- | --- |
| [One sync in each step](one-sync.md) | How can a save take one sync, and damage still not pass for a tear? |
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
| [Giving way to a standby](giving-way.md) | When should a live node lose its place, and when should a stopped one keep it? |
| [Breaking failover, committed rosters and freezes](breaking-failover-and-freezes.md) | How did second sites lose committed batches? |
| [Saving before the log is back](a-long-log.md) | Where may a wiped node begin? |
| [Why a wiped node took a minute to start](slow-starts.md) | What does a start wait for? |
| [The figures of 0.5.0](figures-of-0.5.0.md) | Why were the gains together a loss? |
| [The figures of 0.6.0](figures-of-0.6.0.md) | What did the main job gain, and how do an upgrade and the order fare among sixty? |
| [The figures of 0.7.0](figures-of-0.7.0.md) | What did the main job gain, and at what cost in CPU? |
| [One order of all streams](one-order.md) | How can sixty ledgers agree on cuts within 1.2 s? |
| [The order without a region](order-without-a-region.md) | Why did bystanders seem to wait for 27 s, and what really delayed them? |
| [Trimming by lasting watermarks](watermarks.md) | How can trimming go on while somebody is always away? |
| [An unproven floor](bug-unproven-floor.md) | Why could wiped nodes not begin a stream from the last disk? |
| [Orphans in a cut](bug-orphans-in-a-cut.md) | How did a member that was passed come to decide other cuts? |
| [A crawling backlog](bug-crawling-backlog.md) | Why did a node catch up at 0.1 MB/s beside idle links? |
| [A void commit that nobody noticed](bug-void-commit-unnoticed.md) | Why did a node not halt, though it had the proof? |
| [A stale resumption](bug-stale-resumption.md) | How did a last resort that came too late make two orders? |
| [A rewind to a cut](bug-rewind-to-a-cut.md) | Why were some streams trimmed under a restored ledger? |
| [A former member's stream was trimmed](bug-former-stream-trimmed.md) | Why did it go without the governors' word, and not end for some readers? |

## The process

| entry | the question |
| --- | --- |
| [Sealing](sealing-datagrams.md) | How are datagrams encrypted, for one peer or a thousand? |
| [When the engine's thread wakes](waking-up.md) | Where does an idle node's CPU go? |
| [A busy host is not a stalled one](short-of-cpu.md) | Why did a thousand nodes on one machine collapse? |
| [Why a late host left its uplink idle](a-late-host.md) | What does a node do when it is short of CPU? |
| [Hosts that stall](stalling-hosts.md) | How is a link kept busy while no thread runs? |
| [An engine that does not wait](late-threads.md) | What had sending ahead cost, and why did the widest uplink idle? |
| [A late thread must not idle its link](a-late-thread.md) | What tells a stall from a shortage, and what does sending ahead cost? |
| [A late member](a-late-member.md) | How did a stop of 60 ms become everybody's 800? |
| [Shared machines](shared-machines.md) | What holds two hundred members back beside starved hosts, and with a hundred voters? |
| [Late hosts, before and after](figures-of-late-hosts.md) | What did those three gain against 0.6.0? |
| [Why 0.7.0 took more CPU, and carried less](the-cost-of-0.7.0.md) | Which part was a fault, and which a trade with delay? |
| [Narrow origins](narrow-origins.md) | Why did a member with a small uplink save less than it was allowed? |
| [Which threads serve the API](api-threads.md) | Callbacks or completion queues? |
| [Turning a shortage of CPU into backpressure](host-backpressure.md) | Why did a full machine queue, instead of admitting less? |
| [One host controller, and a budget for retries](one-host-controller.md) | Why did a thousand nodes collapse a second time, and what does a node cost? |
| [A cheaper node](a-cheaper-node.md) | Which fixed costs could go, and which stalls were the lab's own? |
| [Why 0.5.0 took more CPU](costs-of-commits.md) | What does a node pay for each byte, train, vote and commit? |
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
| [Wide combs, and four lanes](wide-combs.md) | How do busy keys' signatures get cheaper, also without IFMA? |
| [One fast reader](one-fast-reader.md) | How does one ledger read gigabytes a second? |
| [A node's surroundings](a-nodes-surroundings.md) | What do a blocked log, a proxy or a container do to a node? |
| [Founding with TLS, and keys on tokens](keys-and-founding.md) | How do members get their keys and certificates? |
| [The tarball](the-tarball.md) | How does the program run in an empty root? |
| [What a node costs at small rates](small-rates.md) | Where does the CPU of sixty and a thousand members go? |
| [Fewer threads, and a cheaper byte](threads-follow-the-load.md) | Why did hosts throttle themselves at the true rates? |
| [Real rates on an older processor](the-cut-at-the-opening.md) | What held the fastest member back, and what does a byte cost? |
| [Testing an upgrade to a release that does not exist](rolling-upgrades.md) | How do two builds come to differ on the wire? |
| [What the last joint restart must contain](the-last-joint-restart.md) | Who reads the feature level, and when does a disk migrate? |
| [Upgrading one member at a time](rolling-upgrades.md) | Who checks that all are ready, and how is a member left behind? |

## Bugs

One entry for each bug that was found at 88358b7 or since: how it showed, its cause, the fix, its test, and what the fix cost.
An L lost data or gave a wrong answer, an S was a crash or a security hole, and an H was a hang. The open ones are in [the known issues](../docs/known-issues.md).
[What the fixes cost](what-the-fixes-cost.md) sums them up, in speed, availability and formats. [One table](bugs.md) has the state, entry and test of each bug of 0.2.0, B1 to B145, and of what outside tests found since. The entries of B146 to B255 are listed only there.
[Stricter checkers](stricter-checkers.md) tells what the simulator and the lab have learned to see. [Sixty members trim again](trimming-in-the-lab.md) has the figures after the fixes. [The disk that CI needs](disk-of-ci.md) tells why a run failed in its builds.

| entry | what happened |
| --- | --- |
| [an unfit standby](bug-unfit-standby.md) | A node gave way to a standby that could not take over. |
| [B183](bug-b183-clocks-and-seek.md) | `--since` hid a trim after an origin's clock had gone back. |
| [lost entries](bug-lost-entries.md) | A damaged log waited for entries of the order that nobody else had. |
| [L1](bug-l1-old-disk.md) | An old disk passed for the current one. |
| [lost disk forgotten](bug-lost-disk-forgotten.md) | A restart forgot that the disk had been lost. |
| [B31](bug-b31-damaged-voter-votes-twice.md) | A voter whose last block had rotted voted again. |
| [B33](bug-b33-commit-published-unstored.md) | A commit was published before it was stored. |
| [B35](bug-b35-closed-before-a-commit.md) | A stream that was closed before a commit spoiled every cut. |
| [B27 to B39](bug-replaced-before-quorums.md) | Confirmed batches were replaced, in ways that the quorums have ended. |
| [a stripped floor](bug-lying-keeper-strips-a-floor.md) | One lying keeper kept a wiped member from recovering. |
| [an ordered floor](bug-ordered-floor-signed.md) | The governors' floor passed for everybody's release. |
| [standby after the upgrade](bug-upgrade-stands-by.md) | The upgrade left nodes with several addresses standing by. |
| [an old revocation](bug-upgrade-reopens-revocations.md) | The upgrade let a revoked producer's batch through. |
| [a restored founder](bug-restored-founder-commits-alone.md) | A founder that was restored from an early backup committed alone. |
| [suspicions about commits](bug-suspicions-about-commits.md) | Two suspicions about commits were true, and B106 is gone. |
| [a floor at an orphan](bug-floor-at-an-orphan.md) | The governors' floor made a node drop committed batches. |
| [B28](bug-b28-majority-without-a-commit.md) | A batch that was confirmed as held by a majority lost its place. |
| [an absent holder](bug-absent-holder.md) | An expelled member's stream ended without what only an absent voter held. |
| [votes across a handover](bug-votes-across-a-handover.md) | A forgotten vote counted across the end of a handover. |
| [a tail waits for a start](bug-tail-waits-for-a-start.md) | A tail waited for an epoch block that could not commit. |
| [an expelled node's commit](bug-expelled-node-sees-no-commit.md) | An expelled node never saw its last batches commit. |
| [B32](bug-b32-rewind-hidden.md) | Old replicas passed for intact. |
| [a backup without the last commit](bug-backup-without-the-last-commit.md) | A cut went back. |
| [a restart while recovering](bug-restart-while-recovering.md) | A voter that had caught up counted as lost again. |
| [L2](bug-l2-read-errors.md) | One passing read error lost saved batches. |
| [L3](bug-l3-planned-removal.md) | A planned removal took away the second copy of a batch that a majority held. |
| [L4](bug-l4-receipts-without-replicas.md) | Receipts went on while no peer could store the stream. |
| [removal beside an absent voter](bug-removal-beside-an-absent-voter.md) | A removal while one voter was down stopped all commits. |
| [standstill, B99](bug-standstill-unreported.md) | Commits stood still, and status said `serving`. |
| [`Await` after a removal](bug-await-at-a-removed-member.md) | At a removed member, `Await` gave no answer. |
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
| [a rewind undone](bug-rewind-undone.md) | A dead ledger's last commit undid a rewind. |
| [another's consumer](bug-anothers-consumer.md) | After a lost disk, any reader could take a consumer. |
| [doubts about consumers](bug-doubts-about-consumers.md) | New consumers were called rewound, and some that had gone back were not. |
| [an erased stream in cuts](bug-erased-stream-in-cuts.md) | After a failback, a ledger on cuts missed a leaver's last batches in silence. |
| [early answers](bug-early-answers.md) | A node named ends, absences and lists before it had caught up. |
| [new by the clock](bug-new-by-the-clock.md) | A reader of new batches skipped some after its node's start. |
| [false confirmations](bug-false-confirmations.md) | A trim passed for a commit, a key's new path was ignored, and records were not stored. |
| [where reading begins](bug-where-reading-begins.md) | `oldest` and `new` meant sequence 1 on a new or wiped node, and were refused while a start waited. |
| [a widened consumer](bug-widened-consumer.md) | After a wipe, a commit turned a consumer of some streams into one of all. |
| [removed too soon](bug-removed-too-soon.md) | A consumer that was removed during a recovery came back as `(lost)`. |
| [slow ends of a producer](bug-slow-ends.md) | A slow link or a slow reader of receipts made saved batches unknown, and the Python producer was slow to return. |
| [a short copy of a closed stream](bug-short-copy-of-a-closed-stream.md) | Its readers waited in silence while the copy was kept for another consumer. Damage across its end is not mended: that is open. |
| [B110](bug-b110-old-damage-starves-mending.md) | Damage that nobody could mend starved what every peer could. |
| [B111](bug-b111-scrub-chases-an-end.md) | The scrub never left the first busy stream. |
| [B113](bug-b113-dead-and-damaged.md) | One peer's damage kept sound nodes unhealthy. |
| [B114](bug-b114-damage-beside-a-lone-block.md) | Committed batches stayed damaged beside a block that nobody else had. |
| [B101](bug-b101-halted-node-gives-no-cuts.md) | A node with one halted stream gave no cut, and was never healthy. |
| [B75](bug-b75-status-blames-the-innocent.md) | Status blamed other members for the node's own consumer. |
| [B81, doctor](bug-b81-doctor-passes-without-a-key.md) | `doctor` passed a node that could not start. |
| [B104](bug-b104-full-replicas-give-no-cut.md) | A full disk stopped all cuts, and nothing said why. |
| [B112](bug-b112-lost-records-stop-a-stream.md) | Without two records, a stream stopped at that node. |
| [an idle origin blamed](bug-idle-origin-blamed.md) | A member that had restarted was blamed for pinning the log. |
| [halts that were gone](bug-halts-that-were-gone.md) | B79, B103, B105 and B109 had gone with their causes. |
| [B102](bug-b102-halted-leaver.md) | A node with a lost commit could not leave. |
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
| [an archive at another node](bug-archive-skips-at-another-node.md) | It skipped batches that its own node kept for it. |
| [B68](bug-b68-former-voters-certify.md) | The keys of voters that had left certified a false batch. |
| [B69](bug-b69-archive-cut-at-its-beginning.md) | An archive's beginning could be taken out without a key. |
| [B70](bug-b70-padded-cut.md) | A padded cut passed every check, and could not be read. |
| [B71](bug-b71-small-wrong-answers.md) | `verify` passed a lost store, and `tail --archive` hid a late beginning and a namesake. |
| [an archive before a break](bug-archive-waits-for-a-certificate.md) | It waited for good, and kept its node from going on. |
| [a second archive](bug-archive-takes-a-rewound-consumer.md) | After a lost disk it took the first one's consumer. |
| [a gap at the beginning](bug-gap-before-the-first-batch.md) | `verify` passed an archive that had missed a stream's first batches. |
| [signals' handlers](bug-handlers-break-producers.md) | A handler's `submit` dropped a batch, and its `close` hung. |
| [a worker's module](bug-worker-forgets-its-finalizer.md) | A producer that it had made saved nothing. |
| [a slow token](bug-slow-token-saves-nothing.md) | Of a long input, `submit` saved nothing. |
| [lost receipts](bug-one-lost-receipt-of-five.md) | Of five batches that lost their places, the clients named one. |
| [a confirmed receipt](bug-confirmed-receipt-asked-again.md) | Python's `wait_for` failed for good once an old batch was trimmed. |
| [signals and output](bug-signals-and-output.md) | A full pipe kept `submit` from stopping, and `tail` left half a line. |
| [the settlement example](bug-settlement-after-a-snapshot.md) | Its ledgers went on after etcd had lost cuts. |
| [tools that misled](bug-tools-that-misled.md) | `consumer list` blamed a current consumer, `verify` passed a lost origin log, and the example began from too old a backup. |
| [answers too sure](bug-answers-too-sure.md) | A halted origin denied a delivered batch, `tail` took a name from an old roster, and two smaller ones. |
| [old manifest renewed](bug-old-manifest-renewed.md) | Read errors in two starts in a row made a node void its last saved block. |
| [starved repair](bug-starved-repair.md) | A host that was short of CPU hardly fetched, and the origins did not slow down for it. A large block that was mended late is open. |
| [a thousand syncs](bug-thousand-syncs.md) | The fix for L6 wrote 200 kB for each block among a thousand members, and `thousand` refused batches. |
| [a large block read again](bug-large-block-read-again.md) | Holders read a whole block of 16 MiB for every part that was asked of it. |
| [slow when scarce](bug-slow-when-scarce.md) | On a narrow link or with little memory, a member fetched far more slowly than it could. |
| [start outruns its cut](bug-start-outruns-its-cut.md) | After a revocation, an origin's start looped for ever. |
| [reader beyond a shorter stream](bug-reader-beyond-a-shorter-stream.md) | A reader of a lost, longer history was told nothing, and held up trimming. |
| [trimmed copy of a lost commit](bug-trimmed-copy-of-a-lost-commit.md) | Beyond the bound, a node that had trimmed its whole copy did not halt. |
| [ruined log hides consumers](bug-ruined-log-hides-consumers.md) | A node whose own log could not be mended never learnt of its consumers, and trimmed nothing. |
| [two false charges of the oracle](bug-two-false-charges-of-the-oracle.md) | The oracle judged a node before reading its log, and took dropped orphans for a split. |
| [full node blames the keepers](bug-full-node-blames-the-keepers.md) | A wiped node without room took a hostile origin's early floor. |
| [release of another history](bug-release-of-another-history.md) | Beyond the bound, a node released batches that it had never had. |
| [the oracle's excuses](bug-the-oracles-excuses.md) | A verdict on each allowance of the fault simulator. |
| [a cursor in doubt](bug-cursor-in-doubt.md) | A node showed a peer an attestation that it had not synced. |
| [upkeep that spins](bug-upkeep-spins.md) | A full disk's index files were folded and unfolded without end. |
| [feigned starts](bug-feigned-starts.md) | A hostile origin made a wiped node skip batches. |
| [three flaws of starts](bug-small-flaws-of-starts.md) | Lost replicas went unnoticed, a catch-up was forgotten, and status hid damage. |
| [a stale end](bug-stale-stream-end.md) | After a revocation an origin went on naming dropped blocks, and never saved again. |
| [seeds left](bug-seeds-left.md) | Seeds that failed in long sweeps: each cause, and what is still open. |
| [alone with a liar](bug-alone-with-a-liar.md) | A wiped node that heard only a hostile origin took its early floor. |
| [a removed liar's word](bug-removed-liars-word.md) | It still counted towards a weak quorum that its removal had lowered. |
| [a removed member's cut](bug-removed-members-cut.md) | It went back with that member's disk, or if that had once been full. |
| [a block without an epoch](bug-block-without-an-epoch.md) | A hostile origin's block of epoch zero kept its stream frozen. |
| [unseen by the simulator](bug-unseen-by-the-simulator.md) | Without their fixes, the fault simulator finds none of B83, B85, B88, B95 and B100. |
| [a longer lost history](bug-longer-lost-history.md) | A node that had trimmed a lost history did not halt while the new one was shorter. |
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
| [orphans released](bug-orphans-released.md) | A member released its orphans' sequences, and lost the batches that took them. |
| [leaver and orphans](bug-leaver-and-orphans.md) | A planned removal lost orphans, or never ended. |
| [B40, B41](bug-b40-keepers-lost-in-turn.md) | Nobody made up a keeper's copy. |
| [B43, B46](bug-b43-rival-rosters-erased.md) | Nodes erased under a rival or withdrawn roster. |
| [B89](bug-b89-filled-disks.md) | Two disks that another program has filled stop each other. It is open. |
| [alarm ended by a restart](bug-set-aside-forgotten.md) | A restart ended the alarm for batches that were still set aside. |
| [B91](bug-b91-kept-batch-never-certified.md) | The certificate of a kept batch never came. |
| [refusals unnoticed](bug-refusals-unnoticed.md) | Python's `with Producer` ended well though batches were refused. |
| [replays starve the ledger](bug-replays-starve-the-ledger.md) | Replays starved the live ledger. |
| [saved of another batch](bug-saved-of-another-batch.md) | "Already saved" was said of another producer's batch. |
| [trim inside the sync](bug-trim-inside-the-sync.md) | A large trim paused saving and delivery. |
| [waiver replaced a batch](bug-waiver-replaced-a-batch.md) | A waiver replaced a batch that a majority held. |
| [B1](bug-b1-flood-passes-memory.md) | A client's flood took a node past 192 MB. |
| [B3](bug-b3-test-outran-its-stop.md) | A test sent SIGSTOP, and did not wait for the stop. |
| [B4](bug-b4-repeat-renumbers.md) | The C++ recipe for a crash paid twice. |
| [B5](bug-b5-repeat-takes-anothers-number.md) | `submit --repeat` confirmed two equal payments, and saved one. |
| [B6](bug-b6-retrying-proxy.md) | Behind a proxy that retries, a payment was committed twice. |
| [B7](bug-b7-submit-stopped-by-signal.md) | After SIGTERM, `submit` left saved lines without receipts. |
| [B8](bug-b8-random-nonces.md) | Python called a saved batch refused. |
| [B9](bug-b9-revoked-key-cannot-repeat.md) | A revoked key could not find out what it had saved. |
| [B10](bug-b10-archive-behind-a-hole.md) | An archive went on behind a hole. |
| [B11](bug-b11-volume-mounted-late.md) | A node overwrote a volume that was mounted after its start. |
| [B12](bug-b12-receipts-into-deleted-files.md) | Batches were confirmed into deleted files. |
| [B13](bug-b13-renew-erased-a-key.md) | `member renew` erased a key in the certificate's file. |
| [B14](bug-b14-renew-as-root.md) | `member renew` as root left files that the node could not read. |
| [B15](bug-b15-archive-after-rotations.md) | Rotations of keys made a whole archive unreadable. |
| [B16](bug-b16-archive-begun-early.md) | An archive that was begun with a new or upgraded node never archived. |
| [B17](bug-b17-archive-gaps.md) | An archive never got past a gap or a bad file. |
| [B18](bug-b18-backup-without-tls.md) | The documented backup did not start a node with TLS. |
| [B19](bug-b19-cuts-skip-a-closed-stream.md) | Ledgers on cuts never got a leaver's last batches after `close --trim`. |
| [B23](bug-b23-new-reader-skips.md) | A running `tail --from new` skipped committed payments after a lost disk. |
| [B24](bug-b24-half-read-has-no-hash.md) | A reader that resumed within a batch skipped records of its replacement. |
| [B25](bug-b25-new-begins-late.md) | A subscriber from "new" missed what was saved before its first `next`. |
| [B26](bug-b26-half-line-of-unreadable.md) | `tail --records --json` left half a line in a full file, and committed past it. |
| [Erased too soon](bug-erased-too-soon.md) | A closed stream was erased while another member's ledger needed it. |
| [An empty copy below a floor](bug-empty-copy-skipped-below-a-floor.md) | When may a node give up what it lacks? |
| [A slow link and a closed stream](bug-slow-link-gave-up-a-closed-stream.md) | Why was the last copy erased? |
| [A hold after an order to erase](bug-hold-after-an-order-to-erase.md) | Why did keepers ignore a confirmed commit? |
| [A stand-in called stalled](bug-stand-in-called-stalled.md) | Why did one keeper's outage fail another node's health check? |
| [A stand-in hid the floor](bug-stand-in-hid-the-floor.md) | Why did `roster floor` do nothing? |
| [Blamed for an old word](bug-blamed-for-an-old-word.md) | Why did status name members that kept up? |
| [B107, B85](bug-b107-short-copies.md) | A copy that ended below the floor stopped its stream. |
| [No keeper left](bug-no-keeper-left.md) | A wiped origin waited for batches that nobody had. |
| [Proposals believed](bug-proposals-believed.md) | A hostile origin's bare word moved releases, doubts and blame. |
| [A removed member's consumers](bug-b17-removed-members-consumers.md) | B17: a removed member's consumers waited for good. |
| [B42](bug-b42-erased-without-a-floor.md) | Full keepers erased a former member's stream beyond its floor. |
| [B44](bug-b44-void-copy-counts.md) | A void copy counted as one of the keepers' four. |
| [B45](bug-b45-halted-copy-is-trimmed.md) | A halted node erased the only copy of a committed batch. |
| [B48](bug-b48-producer-dropped-at-exit.md) | A script that ended without closing its `Producer` dropped its batches. |
| [B49](bug-b49-worker-runs-no-atexit.md) | A worker of `multiprocessing` saved nothing, in silence. |
| [B50](bug-b50-inherited-producer.md) | A forked worker sent into its parent's producer, and nothing was saved. |
| [B51](bug-b51-endless-patience.md) | With `patience=math.inf`, the program's end dropped what waited. |
| [B52](bug-b52-one-failure-of-five.md) | Of five failed batches, one was reported. |
| [B53](bug-b53-flush-in-a-handler.md) | `flush` in a signal's handler lost a record, or hung. |
| [B54](bug-b54-commit-passes-for-all.md) | After a commit, C++ confirmed every other level. |
| [B67](bug-b67-verify-passed-a-false-receipt.md) | `verify` passed a false receipt. |
| [B72](bug-b72-zstd-releases-differ.md) | One batch gave different records at two members. |
| [B73](bug-b73-slow-start-reorders.md) | A start of over 30 s reordered a producer's records. |
| [B74](bug-b74-lines-from-windows.md) | `submit --lines` signed the empty lines of a file from Windows. |
| [B76](bug-b76-healthy-without-inodes.md) | Without inodes a node refused every batch, and said that it served. |
| [B77](bug-b77-ready-with-an-expired-certificate.md) | A node with an expired certificate was ready, and logged nothing. |
| [B83](bug-b83-backlog-never-committed.md) | A member that had missed more than a diskful never caught up, if its ledger read committed batches. |
| [B84](bug-b84-no-cut-of-a-backlog.md) | A full member never caught up, if it ran an archive or read cuts. |
| [B85](bug-b85-reinstated-member-stays-out.md) | A reinstated member never got another batch. |
| [B86](bug-b86-replicas-crowd-out-the-log.md) | A wiped member never saved again. |
| [B87](bug-b87-ledger-ahead-of-its-node.md) | A wiped or reinstated member never delivered again, because its ledger was ahead of it. |
| [B88](bug-b88-votes-need-room.md) | All voters held a batch, and nobody committed it. |
| [B90](bug-b90-suspension-between-two.md) | Between two members, a suspension freed nothing. |
| [B95](bug-b95-handover-forgotten.md) | After a change of voters, a restart stopped all commits. |
| [B96](bug-b96-handover-overtaken.md) | A second change of voters, just as the first ended, stopped commits. |
| [B100](bug-b100-leave-never-ends.md) | A planned removal never ended, and status named nobody. |
| [B116](bug-b116-narrow-origins.md) | Narrow members' large batches reached no ledger for minutes. |
| [B117](bug-b117-large-batch-crowded-out.md) | Small batches kept a large one out. |
| [B118](bug-b118-route-without-large-packets.md) | Peers stayed on an address that dropped all large packets. |
| [B119](bug-b119-start-without-a-resolver.md) | A node that started while its resolver failed reached nobody. |
| [B120](bug-b120-loss-outlasts-itself.md) | Five seconds of heavy loss stopped saving for twenty more. |
| [B121](bug-b121-flooded-and-starved.md) | On a starved host, false frames held up the other streams. |
| [B123](bug-b123-child-exit-stalls-parent.md) | A forked child that merely exited stalled its parent's client. |
| [B124](bug-b124-renewed-certificate-unread.md) | A client never read its renewed certificate. |
| [B125](bug-b125-reset-by-a-proxy.md) | Behind nginx, a crash of the node ended a cut reader. |
| [B126](bug-b126-backlog-starves.md) | After a long outage, a producer used an eighth of its node's rate. |
| [B127](bug-b127-flush-starved.md) | `Producer.flush` did not return while other threads submitted. |
| [B128](bug-b128-flush-in-a-callback.md) | `flush` in a callback stopped the producer for good. |
| [B129](bug-b129-errors-not-unpickled.md) | `OutcomeUnknown` could not be unpickled. |
| [B130](bug-b130-token-never-returns.md) | A token that was away was never found again. |
| [B131](bug-b131-non-blocking-output.md) | A pipe that does not block cut `submit` and `tail` off. |
| [B133](bug-b133-python-ended-sessions.md) | Python ended the program's own PKCS#11 sessions. |
| [B134](bug-b134-uri-named-another-device.md) | Parts of a token's URI were ignored. |
| [B135](bug-b135-uri-became-a-file.md) | A URI in capitals became a key file. |
| [B136](bug-b136-secret-key-in-a-proposal.md) | A secret key went into a proposal. |
| [B138](bug-b138-silent-directory.md) | A silent directory of users stopped the API. |
| [B139](bug-b139-denied-for-good.md) | A failed look-up denied a client for good. |
| [B140](bug-b140-supplementary-groups.md) | A process's supplementary groups did not count. |
| [B141](bug-b141-hellos-keep-a-client-out.md) | Strangers' hellos kept a certified client out. |
| [B142](bug-b142-foreign-host.md) | The HTTP port answered any `Host`. |
| [B143](bug-b143-cut-readers-exceed-memory.md) | Sixteen readers of a cut took a node beyond its memory. |
| [B144](bug-b144-rosters-outgrow-memory.md) | Rosters outgrew the memory limit. |
| [Uncharged calls](bug-uncharged-calls.md) | Each method of the API was checked for memory that is charged to nothing, and four had some. |
| [B145](bug-b145-verify-took-a-gigabyte.md) | `verify` took a gigabyte for a file of 4 MB. |
| [example reuses a number](bug-example-reuses-a-number.md) | The Node.js example gave an orphan's number to a second payment. |
| [leak in grpc at exit](bug-leak-in-grpc-at-exit.md) | A leak in gRPC failed a sanitized test. |
| [mixed releases](bug-mixed-releases.md) | Nodes of 0.2.0 and 0.3.0 took each other for their like. |
| [revoked batch never told](bug-revoked-batch-never-told.md) | A batch that was set aside for good passed for "not yet committed". |
| [rollback read damage](bug-rollback-read-damage.md) | Release 0.2.0 took a newer store for a damaged one. |
| [submit drops a saved batch](bug-submit-drops-a-saved-batch.md) | A running `submit` threw away a batch that had a receipt. |
| [wrong clocks](bug-wrong-clocks.md) | Three ways in which a wrong clock misled. |
| [standby without rosters](bug-standby-without-rosters.md) | A standby stayed at its first roster, and lost its peers. |
| [deaf incumbent](bug-deaf-incumbent.md) | A standby did not take over from a node behind a closed port. |
| [a standby's answers](bug-standbys-answers.md) | A standby blamed the voters, and an alert fired for good. |
| [late commits](bug-late-commits.md) | Where commits took seconds, a busy producer never learned of any. |
| ["Socket closed"](bug-socket-closed.md) | On a slow link, a producer never saved its second large batch. |
| [archives and their consumers](bug-archives-and-their-consumers.md) | An archive could take another's consumer, or spoil itself. |
| [before an archive's gap](bug-archive-drops-kept-batches.md) | An archive dropped the batches that its node had kept for it. |
| [an archive after a failover](bug-archive-stays-at-a-replaced-node.md) | It stayed at the replaced node. |
| [two archives, one name](bug-two-archives-one-name.md) | After the upgrade or a lost disk, the wrong archive got a consumer. |
| [a gap, not damage](bug-gap-taken-for-damage.md) | `verify` called a sound store with an omission damaged. |
| [`--since` beside a gap](bug-since-before-a-gap.md) | A reader from a time never got past an omission. |
| [a leaver's archive](bug-leavers-archive-unproven.md) | Nothing certified its end, so it failed `verify`. |
| [an archive of a lost history](bug-archive-of-a-lost-history.md) | It passed `verify`, and stopped on all streams. |
| [damaged orphans](bug-damaged-orphans-handed-out.md) | `resubmit` handed out a damaged payload to be signed. |
| [tight disks](bug-plan-sizes-disks-too-tightly.md) | Healthy nodes filled the disks that `plan` had sized. |
| [an address for listening](bug-address-nobody-can-call.md) | A proposal took `0.0.0.0`, or port 0, for a member's address. |
| [alerts that never end](bug-alerts-that-never-end.md) | A standby, and orphans that were dealt with, kept critical alerts firing. |
| [terminated workers](bug-terminated-workers.md) | Leaving Python's `with Pool()` lost the records that its workers held. |
| [producers that wait](bug-producers-that-wait-or-keep-quiet.md) | Six cases in which a client waited for good, kept quiet or misled. |
| [replaced node](bug-clients-stay-at-a-replaced-node.md) | After a failover, running clients stayed at the replaced node. |
| [a new keeper's cuts](bug-new-keeper-denies-cuts.md) | A new keeper denied cuts that it held. |
| [small wrong answers of clients](bug-small-wrong-answers-of-clients.md) | Commands and libraries misjudged batches, keys, certificates and cuts. |
| [seek on a full disk](bug-seek-on-a-full-disk.md) | A node with a full disk answered `Seek` from an old end. |
| [slow seeds](bug-sanitized-seeds-too-slow.md) | Two seeds ran out of processor time under ASan. |
| [B122](bug-b122-holders-out-of-reach.md) | A member does not get batches that a distant one holds. |
| [B132](bug-b132-borrowed-port.md) | Another user could pose as a node that was down. |
| [B2](bug-b2-one-site-saved-little.md) | One site saved little among the lab's faults. |
| [B47, B82, B93 and B94](bug-b47-untraced-seeds.md) | Seeds of 0.2.0 that were never traced. |
| [B92](bug-b92-absence-fills-disks.md) | An absence filled every disk, and a return takes a diskful at a time. |
| [omitted behind a black hole](bug-omitted-behind-a-black-hole.md) | A node skipped batches that its peers held, while its link dropped large packets. |
| [standbys from an old copy](bug-standbys-from-an-old-copy.md) | Standbys that were seeded from before the upgrade formed a second network. |
| [standbys across a split](bug-standbys-across-a-split.md) | Second nodes took over in both halves of a split. Both committed, or neither did after the heal. |
| [two last resorts](bug-two-last-resorts.md) | Two sides that had removed and erased each other reported no conflict. |
| [upgrade never starts](bug-upgrade-never-starts.md) | A roster that only one voter had kept an upgraded network from starting. |
| [withheld vote](bug-withheld-vote.md) | A forking voter left ledgers at different places. Two liars still can, until the governors close the stream. |

## Finding out

| entry | the question |
| --- | --- |
| [Switching each mechanism off](mechanisms.md) | Which of the multicast's 45 mechanisms does anything need? |
| [The fault simulator](fault-simulator.md) | What did random faults break? |
| [Why streams and starts stood still](stalls.md) | What did the seeds that never finished have in common? |
| [An adversary that finds its own lies](the-adversary.md) | How does a simulator find attacks that nobody thought of? |
| [What the audits found](audits.md) | What did real nodes get wrong, seen from outside? |
| [Checking the promises](promise-checks.md) | Which of the frozen promises did each run keep? |
| [The record from outside](outside-record.md) | Do the promises hold beside members that lie, and across two releases? |
| [A security read](security-read.md) | What can a liar do? |
| [What the operator's drills found](what-the-drills-found.md) | What broke when the guide was followed? |
| [An emulator that nodes cannot tell from a network](emulator.md) | How does one machine span the world? |
| [Power loss by undoing](power-loss.md) | How are unsynced writes really lost? |
| [Seeing "durable" from outside](lab-durability.md) | How is a missing sync caught? |
| [Intervals, not instants](lab-sightings.md) | How can late clients prove an order? |
| [Checking the fixes for ten losses and wrong answers](checking-the-ten-fixes.md) | Could a second reader break them? |
| [Trying to break the order, and the rest of 0.6.0](breaking-the-order.md) | Could a second reader make two orders differ? |
| [Trying to break watermarks, the single sync and standbys](breaking-watermarks-and-one-sync.md) | What did a second reader break in 0.5.0? |
| [What the lab costs](lab-cost.md) | Where does the lab's CPU go? |
| [The figures with votes](figures-with-votes.md) | What do `thousand`, `true-rates` and one member reach on real nodes? |
| [Where the lab flattered the node](lab-flattery.md) | Where was the lab kinder than a real host? |
| [A quicker check](a-quicker-check.md) | Why did CI take 28 minutes? |
| [Trying to break keepers, voters, direct writes and the archive](breaking-keepers-and-voters.md) | What did a second reader break in them? |
| [Late hosts in the lab](late-hosts-in-the-lab.md) | Why did the tail of `true-rates` grow, and how does this build compare with the first release? |
| [Two hundred and a thousand members on separate machines](separate-machines.md) | What do real nodes show once they have cores to spare? |
| [Earlier builds on separate machines](earlier-hosts.md) | What was measured there before votes? |
| [The final figures, beside the first release](final-figures.md) | What did quorums cost, and what did the work on the data path gain? |
| [Tests that failed now and then](unsteady-tests.md) | Which measured the machine, which raced with a vote, and what do they wait for now? |
| [A first walk through the manual](a-first-walk.md) | What did a newcomer find missing? |
| [The benchmarks of earlier builds](earlier-benchmarks.md) | What was measured before votes? |
| [Checks that excused too much](checks-that-excused.md) | Which checks outside the simulator would have passed a bug? |
| [The outside scripts, run on the fixes](outside-scripts.md) | Which bugs of 0.2.0 still show on real processes? |
| [A pause is no cut](bug-a-pause-is-no-cut.md) | Why did a node that was cut off have the newest batch? |
| [A glued line](bug-tail-glues-a-line.md) | What does `tail` do with half a line that a kill has left? |
| [Busy streams were not trimmed](bug-busy-streams-untrimmed.md) | Why did sixty members hold ten times their retention? |
| [A filling disk](bug-trims-hid-a-filling-disk.md) | Why did its alert never fire? |
| [Suppressed races](bug-suppressed-races-stall-the-demo.md) | Why did the demo stall under ThreadSanitizer? |
| [Ports of tests](bug-tests-lose-their-ports.md) | Why could a restarted node not listen? |
| [A race on the sealing count](bug-race-on-the-sealing-count.md) | What did ThreadSanitizer report of the transport on a loaded host? |
| [Tests on a slow host](tests-on-a-slow-host.md) | Which tests asked for speed, and what do they wait for now? |
| [An unseen confinement](bug-confinement-unseen.md) | Why did a test of the lab miss three seconds? |
| [Contradictions](contradictions.md) | Where did the documents disagree, and which was right? |

[trade-off-runs.csv](trade-off-runs.csv) has the simulated runs behind the choices of relays, repair and stalls, and
[mechanism-runs.csv](mechanism-runs.csv) those in which a mechanism was switched off.
