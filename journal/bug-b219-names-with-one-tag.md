# A reader took over another's consumer by the choice of a name

**Found by** outside tests of 0.6.0.

**How it showed.** A reader made the consumer `report-1192134206`, whose tag of 28 bits is that of `books`. After the node's next lost disk or failover the two were one, and the reader's. It moved `books` to the end, and every member trimmed the ledger's unread batches.

**Cause.** The tag exists so that 64 long names fit an attestation. But recovery matched by tag even where it had both names, and the attestation grouped owners by tag. A client chooses its names, and matches 28 bits in a minute.

**Fix.** The attestation's format and size stay, so voters on 0.6.0 keep it as before.

- Names that are attested whole are matched whole. A tag that two consumers share is the last thing tried, and one client's own lookalikes go first.
- A tag matches a consumer on an old disk only if the owner agrees too.
- Owners are shortened after the names, and to 96 bits. A client whose own name looks like a short form is stored by its hash.
- Two consumers that were attested by one tag are left to an operator.

**What failed.** The first fix never shortened a name whose tag was shared. A tester then made six pairs of long lookalikes, which fit no attestation, so that every name and owner was lost: `OwnedConsumer.StaysItsOwnersHoweverManyOfAnothersNamesLookAlike`.

**Rejected.** Refusing a name whose tag is taken would not help the pairs that exist already. A keyed tag needs a secret that outlives both the disk and a rotation. Voters on 0.6.0 refuse a larger attestation.

**Tests.** `ConsumerBesideALookalike.…` and `ConsumersThatAnEarlierReleaseAttestedByOneTag.AreLeftToAnOperator`.

**Cost.** A long owner takes nine bytes more, so with many owners and about fifty consumers an operator is needed sooner after a lost disk. If a node goes back to 0.6.0 and then loses its disk, it does not know an owner by the longer hash: it denies that client, until an operator removes the consumer.

**What is left.** A client that fills nearly all 64 places leaves no room for the owners, as before. A consumer that an operator has then committed goes to the first reader that uses it. A node that itself runs 0.6.0 has the bug. An owner's tag is still honoured if 0.6.0 has attested it, and is still written in one case: 64 consumers of one owner leave room for nothing longer. Another client cannot bring that case about.
