# The record from outside, with members that lie

## The problem

The last record ran 14 of its 16 parts, before most of 0.6.0 was merged. No member had ever lied on real processes under the audit's load, and nothing played footholds, clients with several nodes, proofs of commits, or two releases with the order on.
Everything here was done by a model that wrote none of the product. Every run shared 32 cores with builds and simulators, so no time below is a figure of the product.

## How to make a real member lie

| option | why, or why not |
| --- | --- |
| Port the old scripts that speak the wire in Python. | They follow an old format, and a member that only lies is soon absent, so that nobody listens. |
| Use `tests/hostile`'s rogue. | It has one victim and no stream. |
| Run one key on two nodes. | Each takes its own epoch, so that is mostly a failover. Not tried. |
| **Link the real node, and wrap three of its functions.** | It votes, relays and saves, so its lies are believed as far as they ever will be. [Chosen](../tests/audit/liar). |

It lies in any field, invents messages, alters what it relays, calls every block committed under a true MAC, signs false floors, writes false entries of the order, passes unsigned batches, and spends each number twice in two histories.
Meanwhile honest members are killed, cut off or wiped. **No lie broke a promise.** Only one member lies at a time, and it has no stolen key.

Its first form told only 15 lies about the order in two minutes, since its own honest engine then stopped writing entries. It now follows the others' terms, and told 1,213.

## That the new checks can fail

Each has planted records in `verdict_test.py`. They were also run on a program with planted bugs.

| bug | broken |
| --- | --- |
| One voter's word commits a block. | 23 (two ledgers read different payloads under one number) and 75 |
| Replicas do not check producers' signatures. | 52 and 19 |
| The command ignores `--other-node`. | 81 |
| No foothold is ever taken. | 82 |
| `verify` ignores the payload. | 83 |

The false floors and false entries were not run against a planted bug.

## On 0.6.0

`tests/audit/side-by-side build EARLIER 1100 FOLDER 4`, at a load of 50 to 250. Both of its releases were 0.6.0. All 22 parts ran, with 1,137,308 batches, and tried all 68 promises of that time. Twenty kept them all.
No batch that was committed was lost, and no two ledgers or orders differed.

| seed | broken | cause |
| --- | --- | --- |
| 1104 | 5, 10, 14, 19 | With the order on, a voter died with a block without batches that nobody else had, and its log was damaged there. It never started again. [Mended](bug-lost-entries.md). |
| 1122 | 10, 76 | A node that was catching up fetched one stream at about 0.1 MB/s beside idle links, for over two minutes. `Requester::survey` asked for one piece of an overdue backlog every 100 ms. |

We first put the second down to the busy host, when it took 107 s at seed 1004. But two streams had the same rate to three digits, which no host does. It also broke 10 at seed 1011.
During it, the node blamed the voters for its order's wait. That is mended too.

After seed 1104, the audit let an operator move such a log aside; no later part needed that, and it now does so only for a node of 0.6.0.
Two runs of the liars, seeds 1002 and 1003, reported 33. That check knew no end for a liar's stream; 23 now judges it, and those records keep both.

## The outside scripts

All 207 were run unchanged on 0.6.0, four or three at a time. The [ports of the last run](outside-scripts.md#the-ports) had not been kept.

| | scripts |
| --- | --- |
| showed nothing | 143, and five more once they had the simulator or roles for TLS |
| **B141 shows**, twice in two runs | strangers' hellos keep a slow client out: [partly mended only](bug-b141-hellos-keep-a-client-out.md#what-is-left) |
| show what the manual admits | a small btrfs (B92), a mass reboot (B98), and a stopped consumer that fills every disk |
| showed once in two runs, untraced | a slow replica disk left a ledger 19 s behind; a scrub seemed to begin anew after a restart |
| a false alarm, as before | B18, which lacks `member renew` |
| **could not run, so prove nothing** | 52. Eighteen wait for keepers or their trimming, seven need an idle machine, and one needs release 0.1. Most of the other 26 need a waiver, or a roster or a batch without a quorum |

## On the way to 0.7.0

Seed 1201, six parts at a time, at a load of 45 to 190, beside the real 0.6.0. The program was bb8f7559 with two fixes that had not yet landed: that of the overdue backlog, and that of a cut after a jump to a floor. So it is **not the final code**.
All 22 parts ran, with 1,009,694 batches, and tried all 69 promises. Twenty-one kept them all, and the longest wait for progress took 43 s. Seed 1210 broke 57: a new guest fetched one stream at a crawl for over two minutes, and so held back its trimming. By its log's wording, that guest ran 0.6.0, which has the bug of the overdue backlog.

## The last record

Seed 1302 on 3d9703fb, beside the real 0.6.0. One fix of the transport came after it. All 22 parts ran at once beside a build, at a load of up to 460 on 32 cores. They delivered 952,693 batches and tried all 69 promises.
No confirmed batch was lost, and no ledgers or orders differed. **Five parts failed, and none was run again.**

| seed | what broke | why |
| --- | --- | --- |
| 1304 | 10, 14, 19: a voter with a damaged log never started | A bug. The log's one intact block lay behind the damage, which is [the case that is left](bug-lost-entries.md#what-is-left). |
| 1307 | 10: after a storm, a start took 136 s, where 120 are allowed | Its last batch was saved and not yet committed, and probably the huge one. We suspect the load, and did not trace it. |
| 1316 | 68: weights of 3 to 1 gave 1.1 to 1 | We suspect that cores were the limit, and not links. Not traced. |
| 1308, 1312 | 8, 9, 11, 40: a paused node was counted, and answered | The record is wrong. The shell that had started the audit ended, so the kernel sent its group SIGHUP and SIGCONT. Both paused nodes logged a reload in that second. |
