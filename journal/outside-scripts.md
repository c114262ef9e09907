# The outside scripts, run on the fixes

Outside tests of 0.2.0 left scripts that show their bugs on real processes. A script that stops at a changed step proves nothing, so those were ported. Somebody who had written none of the fixes ran them, on a machine with a load of 80 to 120.
Those that measure time were left out, and so were those of clouds and long outages.

| 189 scripts | show a bug | show none | cannot run |
| --- | --- | --- | --- |
| at 02578b0a | 80 | 84 | 25 |
| at 52983205, unchanged | 3 | 155 | 31 |
| at 52983205, with 31 ports and a build of 0.1.0 | 4 | 185 | 0 |

## What still shows

| bug | what the script sees | verdict |
| --- | --- | --- |
| B89 | Two filled disks each lack a stream that the other keeps. | The known issue "filled disks". |
| B92 | A member with a small btrfs has not caught up after two retentions. | The known issue "a diskful at a time". |
| B98 | Three of four reboot beside an absent one, and wait for it. | Limit 30: [safety needs that wait](bug-replaced-before-quorums.md). |
| B99 | In a ring of nine nothing commits. All now say `no_majority`, and refuse the batch. | The known issue "a ring". |

The script of B18 gave a false alarm, since it lacked the documented `member renew`. With that step the node starts.
That of B97 passes only because the status is now true: nothing commits there, as [B97](bug-replaced-before-quorums.md) explains.

## The ports

Each port was also run without its decisive step, and then showed nothing. None was run against 0.2.0, whose commands differ.

| the script stopped because | the port |
| --- | --- |
| Saving and rosters take a quorum. | Adds a member, sets the share to a majority, changes the roster first, or saves within the last lease. |
| `submit` and readers wait for the commit. | Asks for `--wait saved`, or reads tentatively. |
| A repeat may end as "not saved". | Compares what the program was told with what is committed. |
| An only voter takes a crash for a reboot if it has no mark. | Gives it a place for the mark. |
| `--shorten` takes the recovery quorum, and a ready node. | Has three governors sign, and waits. |
| An unreadable batch is passed over, so `tail --count` waits. | Compares what both readers have printed. |
| Four hundred rosters took over fifteen minutes to make. | Makes 150, and allows them only their share of the memory. The node stayed at 48 MB. |
| [A step is gone](bugs.md#steps-that-are-gone). | Takes the nearest step that is left. |

One port first passed for the wrong reason: a refused `roster close` counted as a pass. It now fails unless the stream is closed. The scripts that passed unchanged were not examined for that.
