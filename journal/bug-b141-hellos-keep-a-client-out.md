# B141: strangers' hellos kept a certified client out

An outside test of the admitted limits sent some 800 TLS hellos a second from a client's own address. The lobby sent the oldest of its 128 visitors away, so none stayed for a round trip of a second.

Before its second message, nothing tells a client from a stranger, and more places would cost memory. So the places are no longer shared evenly: the older half of a crowd may stay for three seconds, and the younger half turns over as before.
Each attempt of a slow client now has a chance, and the libraries try again. Those who have sent nothing yet are a crowd of their own, so a flood of either kind displaces only its own.

It costs a client that needs between a half and a whole turn-over of the lobby some attempts. A faster flood makes the wait longer.

Test: `Lobby.LetsASlowVisitorOutlastTheManyWhoFollowFromItsMachine`.

## What is left

A chance is not enough. On 0.6.0, on a busy machine, the outside script kept a client with a round trip of a second out for all of its 25 s, in two runs of two, with 630 and 740 hellos a second. From another address they did not.

While the strangers' hellos look like the client's, no choice of whom to send away does better (B220). A client shows its certificate only after a round trip T, and the node must keep the handshake's state meanwhile.
With N places and R hellos a second, at most N / (R × T) of the visitors can stay that long: 0.18 in that test. These were weighed, and not built.

| option | why not |
| --- | --- |
| More places | That test needs over 700, each with a descriptor and up to 64 KiB, and a faster stranger needs more. |
| A crowd for each kind of hello, or a `HelloRetryRequest` first | A stranger that uses gRPC's own TLS passes both. |
| A queue in which each gets its full time | It helps only if the strangers hang up, and near clients would wait in it too. |
| A secret in the hello | It would settle the matter. We found no way to have gRPC's clients send one at their first connection. |
