# Sealing: ciphers belong to threads, and keys have numbers

**The problem.** One node must seal and open 10 Gbit/s each way at MTU 1500, perhaps to a single peer. Another has a
thousand peers and a different one in every datagram. Either side may restart at any time.

**Threads.** The usual design gives each peer a cipher and a thread. One busy peer is then held to one core, and a
thousand peers need two thousand ciphers. We give each thread one cipher and change its key when needed. Threads take
turns at the socket, work side by side, and put their results back in order by ticket. The other design was not built;
these figures, from one run on a 32-core Xeon, made it unnecessary:

| | |
| --- | --- |
| sealing 1,449 bytes with OpenSSL 3.0, same key | 511 ns |
| the same, changing the key every time | 760 ns |
| 10 Gbit/s sealed, sent over loopback, received and opened, on the callers' two threads | 1.34 cores |
| the same with two threads for sealing and two for opening | 1.75 cores |
| a key exchange, both sides together (299 at once) | 2.0 ms of CPU |

Threads cost more in all, so a node below 1 Gbit/s has none for this. We concluded that OpenSSL's AES would do. On a full machine it did not:
a call alone cost as much as its bytes, and sealing and opening took 0.95 cores of a node at about half rate. On x86-64 we now use Intel's
library, which has vector AES; a test holds both to the same bytes. One run, on a busy machine:

| to seal | OpenSSL 3.0 | ipsec-mb 1.3 |
| --- | --- | --- |
| 1,449 bytes, same key | 1,073 ns | 156 ns |
| 1,449 bytes, a new key | 1,417 ns | 312 ns |
| 100 bytes, a new key | 1,180 ns | 308 ns |

**Keys.** When both sides dial at once, the usual answer is a tie-break, and a restart needs rules of its own. Instead a
datagram names its key, a node keeps its last few, and it seals with the newest that the peer is known to have. Deriving
the number from the exported keys would save a message, but one renewal in 256 would collide with the key in use. So
the dialler picks it, and the listener's echo is also the proof that it has the keys. A first contact takes three round
trips, and what the node wanted to send meanwhile is dropped.

**Floods.** A caller must name the network in its first TLS message, or it costs no public-key operation and is the
first to lose its place. Someone who has watched a handshake knows that name. From many addresses they can keep the
key-exchange thread busy and delay new sessions; existing sessions do not use that thread.
