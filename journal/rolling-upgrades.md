# Upgrading one member at a time

## The problem

[The last joint restart](the-last-joint-restart.md) argued that 0.5.0 needs nothing more for later releases to roll from it. No test had run two real releases side by side, and nothing stopped the governors from raising the level over a member's head.

## Who checks that the members are ready

| option | |
| --- | --- |
| `roster set-feature-level` asks a node | The command needs no node today, and signing can take days. The answer would be old. |
| Every voter checks before it votes | A voter that has just started has heard nobody who is down. With somebody always down, enough of them could block a roster for good. |
| **The node that puts it to the voters checks** | Chosen. The governors have signed, so this guards against a mistake, and not against a liar. If that node has not heard a member, another may have. |

A member counts by the release that it last ran. To require that it be up would never let the level rise among sixty.
`apply` refuses, and keeps nothing, so the level does not rise by surprise later. A roster file cannot be refused, so the node holds its proposal back until all are ready.

## Leaving a member behind

We first meant to add a list of names to the roster. But a member that cannot follow holds every disk, so the governors must suspend it anyway. A suspension in the same roster is therefore their word, and needs no new format.
A liar that claims an old release is passed in the same way.

## The disk

The design had the store migrate once the roster of the new level is stored. This release needs no migration: records have tags, and all that level 4 adds is new, namely entries in blocks, a bound on gaps, and the folder of cuts.
The earlier program refuses a store whose roster has that level, so a format number would only say the same again. The store therefore still does not read the level. The first change that rewrites old records must build that.

## What the tests show

`make earlier` builds 09618f2c. In `upgrade.ThereAndBack` it founds the network, and both releases trim and change the roster together. The earlier program opens replicas that this one has formatted, trimmed and left torn.
After the level has risen the order begins, which is new on the wire and on the disk, and all four read the same cuts. None of the three tests found a fault in the product.

## What is left

Peers hear only a member's node in service. A standby on the earlier release goes unnoticed, and cannot take over once the level has risen. Its briefings could carry its level to the node in service, which would then report the lower of the two.

## A client that knows both nodes

gRPC can choose among addresses by their health, but only among IP addresses or those of one name, and a node that is not ready must still be read from. So each library asks for a brief status before a call, at most once a second, and takes the fittest node: ready, then in service, then standing by.
A node that stands by already ends its clients' long calls every five seconds, which makes them choose again.
