# B118: peers stayed on an address that dropped all large packets

**Found by** an outside test of the admitted limits. A member's first address dropped packets of over 600 bytes. It got no batches, though its second address was sound.

**Cause.** A route was challenged only when acknowledgements stopped, and heartbeats kept them coming. A challenge was small too.

**Fix.** While a node sends large datagrams to a peer that has several addresses, it tries its route with a challenge that is padded to 1,200 bytes. After three failures it tries the other addresses so, and takes one that answers.
It returns to a preferred route only on a padded challenge. If no route carries one, nothing changes.
An acknowledgement that speaks of large datagrams would cost nothing on a sound path, but the seal has no bit left for it.

**Test.** `PathTest.AvoidsAnAddressForAsLongAsItDropsLargeDatagrams`.

**Cost.** 240 bytes a second for each such peer, and less above 250 members. A peer with one address costs nothing.
