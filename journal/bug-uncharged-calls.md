# Calls that took memory which was charged to nothing

**Found by** reading each method of the API after [B143](bug-b143-cut-readers-exceed-memory.md), and calling each as often and as large as its limits allow, at a node of 256 MB with batches of 16 MiB.
None passed the limit alone, but together they left little room for the network's own load. These are peaks of the resident size, from one run each. The idle node had 53 MB.

| method | cause | fix | before | after |
| --- | --- | --- | --- | --- |
| `FetchBlocks` | It copied a block twice before it was charged. | A large block is sent from where it lies. | 102 MB | 68 MB |
| `HoldsCut`, `Prove`, `ReadCut` | A megabyte of empty tips takes 40 MB unpacked, and was copied to look for unknown fields. | That check comes last. The unpacking itself lasts only while its thread handles the request. | 145 MB | 99 MB |
| the same | A certificate was not charged while it waited for a reader's thread. | They share 8 MiB. | read from the code | |
| twenty kinds of call at once | | | 198 MB | 167 MB |
| `Subscribe`, among a thousand members | Its tables take 270 kB, so all that are allowed took 86 MB. | They share 16 MiB, or more with more memory. | | |

**Tests.** `EncodedBlocks.AreNotCopiedIfTheyAreLarge` and `test_subscriptions_beyond_its_memory_are_refused`. The two fixes for certificates have none.

**Cost.** Above 190 members, a node with little memory serves fewer subscriptions at once: 62 among a thousand. The libraries of the others try again.
