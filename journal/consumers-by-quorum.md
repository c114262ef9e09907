# A quorum remembers the consumers

**The problem.** A node that had lost its disk learnt of its named consumers from hashes in its peers' notes. A peer that was wiped itself knew nothing until it had heard that node serve again.
So the node asked everybody, counted witnesses in every possible majority, and otherwise listed `(lost)`, which stopped all trimming until an operator came. That happened after a retired key, after
quick growth, and [after a mere loss of power](bug-l11-forgotten-consumers.md#a-peer-that-was-wiped-before).

**Decided.** The list of consumers is a register with one writer, replicated like a block. The node signs it for each change, a quorum stores it, and a voter that catches up fetches the others'.
[The manual](../docs/custody.md#named-consumers) has the protocol.

| question | options | chosen, and why |
| --- | --- | --- |
| What carries it? | the notes, with the lease's counter; messages of its own | Messages. They go only to voters, and only when a consumer has changed. The notes went to every member every second. |
| How does it reach a node that starts? | inside the answer; versions inside the answer; a fetch that follows it | The fetch. A message has 1,000 bytes, and an answer about sixty streams nearly fills one, so versions too would cost a second round trip. An intact disk does not wait for it. |
| Hashes or names? | 28 bits of each name; names and streams | Names and streams. A lost consumer then comes back as itself, and the stand-in and a third kind of scope go. Hashes remain for lists over 780 bytes. |
| A retired key's attestation | disbelieve it, and hold everything; believe it | Believe it, but rank it below any of the next key's: the version begins with the count of retired keys. |
| Every voter has answered, but too few kept their disks | hold everything; take the latest | The latest, as for blocks. To the node that looks just like the loss of power above, so it cannot hold in one case only. |

**What got worse.** Among three members, a consumer is forgotten in silence if its node and the only other holder of its attestation lose their disks together. That used to end in `(lost)`.
A commit needs two thirds of the voters, and not a majority. Voters check one signature for each node whose consumers commit, at most about once a second, and they learn the names.
A disk that is not proven intact, and a new voter, become current at least one round trip later.

**Wrong guesses.** All three showed in `Reverted.ResumesNoConsumerAtACommitThatItsRunWentPast`, where a machine is put back with its memory.

- We raised the counter by one. Both runs then signed the same names under the same version, for different positions. The step now comes from a hash of the positions.
- The node asked for versions above its own, and its own unconfirmed one could hide the lost one. It now asks from the one before.
- It trusted what had been committed "in this run". That holds only if the lost attestation is of an earlier epoch.
