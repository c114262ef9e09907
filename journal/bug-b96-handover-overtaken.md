# B96: a second change of voters, just as the first ended, stopped commits

An outside test of commits found it. The old voters had seen the first handover end, and the new ones had not. The next roster voided their readiness, and the old voters answered no more.

Now a node answers whether or not it still has a seat. It has lost its seat only once that handover has truly ended, so a quorum of the later voters, which the asker needs too, holds every commit.

It costs nothing outside a handover. Test: `AnEndThatOnlyFormerVotersKnow.HoldsUpNoFurtherHandover`.
