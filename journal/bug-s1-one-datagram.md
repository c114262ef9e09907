# S1: one datagram ended any node that was reached over IPv6

**Found by** the outside review of 88358b7.

**How it showed.** A member, or a removed one, opened a session as `tallyrun doctor` does, and sent one datagram of 65,508 bytes
over IPv6. The node took all the memory that it could get, and ended.

**The cause.** Such datagrams are echoed. The sealer cuts a train into messages of at most 65,507 bytes, the limit of IPv4. IPv6 carries
twenty bytes more, so that no datagram fitted a message, and the sealer collected empty messages for ever.

**The fix.** The receiver counts a datagram of over 65,507 bytes as unreadable, before it is opened, so no later part ever sees one. The sealer
asserts that bound. Two siblings went with it:

- A removed member had its datagrams echoed. It now gets none.
- Echoes leave unpaced, and had no ration, so a member with a wide uplink could fill a narrow one. Each member now gets about 1 MB,
  and then 16 kB a second. A run of `doctor` takes 15 kB at an MTU of 1,500.

**The tests.** `TransportTest.DropsADatagramThatIsLargerThanAnyThatItCouldSend`, `TransportTest.EchoesNothingForARemovedMember` and
`TransportTest.EchoesOnlySoMuchForOneMember`.

**The cost.** One comparison for each datagram. No format changes.
