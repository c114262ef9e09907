# Where the documents contradicted each other

An outside reading of 141f985d listed nineteen places, in this order.

| | subject | outcome |
| --- | --- | --- |
| 1 | Saved data is never lost, but goes with one disk. | **Open.** The brief forbids a copy before the receipt. Our clients keep a batch until it commits, and members hand orphans back. |
| 2 | A batch spreads though its client got no answer. | No node can know that its last message arrived. The README now says so; the client learns the outcome by sending again. |
| 3 | A suspended member misses batches. | **Stays.** The governors choose that to free the keepers' disks, and its readers get a fault. |
| 4 | `ListConsumers` answered from an old disk. | A bug, B63. |
| 6, 7 | `waive` | The command is gone. |
| 8 | "Delivered to all" leaves out the suspended. | `submission.proto` now says so. |
| 9 | Tentative readers of the own stream rely on one disk. | `delivery.proto` now says so. By default, ledgers read what a quorum has. |
| 10 | A certificate's signers | The formula was right: at least a third. |
| 11 | Health | It needs every stream to be current. `types.proto` was behind. |
| 12 | Who may list consumers | Operators too. `delivery.proto` was behind. |
| 13, 16, 17 | "Cannot say yet", the longest lease, and backups | One of each pair went when the manual was rewritten. |
| 14 | What feature level 1 allows | The page on upgrades names all three. |
| 15 | Disk for an absence | Only keepers hold it, but for "shared segments". |
| 18 | A producer's key | It belongs with the ledger, and the guide says what sharing the node's machine costs. |
| 19 | Who votes | The first hundred, unless the roster names others. |
