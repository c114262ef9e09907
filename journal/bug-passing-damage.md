# A disk that misread for a while cost intact blocks

**Found by** a second reader of the fix for [a dead member's damage](bug-damage-of-a-dead-member.md), and shown in tests.

**How it showed.** A disk gave wrong bytes for a block and later the right ones, or a segment was away and came back. If no peer had that block, it was lost (P5), in one of three ways.

| cause | fix | test |
| --- | --- | --- |
| The block left the index at the first bad read. The segment's table was written from the index, so no later start found it either. | While a store has gaps, it searches a segment again 4, 8, 16… seconds after it last found damage there. Such a segment gets no table, so each start searches it too. | `DamagedForAWhile.…`, `Damaged.ASegmentThatWasAway…` |
| The damaged end of a dead member's stream was cut off. | That rule is gone. | `PassingDamage.CostsNoBatchOfADeadMember` |
| So was a damaged end that reached across the end of a closed stream, which the governors may yet move. | It is mended [from the roster's hash](bug-short-copy-of-a-closed-stream.md#damage-across-the-end), and given up only once they have the stream trimmed. | `PassingDamage.CostsNoBatchBeyond…`, `PassingDamage.BeyondTheEnd…` |

A damaged end is still given up if its origin has settled without it, or a signed block or a floor stands in its place. There a fork's evidence is at stake, as But 16 says.

**Cost.** No format changes. While damage lasts, its segment is read again at those times, and keeps up to 2 MB of entries in memory. A file that was away at a start is found only by the next.
Damage beyond the end of a closed stream is reported until that stream is trimmed.
