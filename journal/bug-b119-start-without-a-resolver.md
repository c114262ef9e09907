# B119: a node that started while its resolver failed reached nobody

An outside test of the admitted limits found it. Its peers called it and proved their keys, but it sent only where a name had led, and it remembers no look-up across a start.

Until one of a member's names has resolved, a failed look-up now lets the address of its key exchange stand in, with the roster's port. That gives a member nothing new: it can point its name anywhere.
Storing the last answers was the other option. It would not help a wiped node, and needs another record on the disk.

A member whose calls leave from another address than the one it listens on is still out of reach until the resolver is back.

Test: `TransportTest.AnswersAMemberWhoseNameHasNeverResolvedWhereItCalledFrom`.
