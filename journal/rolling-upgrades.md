# Testing an upgrade to a release that does not exist

## The problem

The upgrade from 0.1.0 needs a joint restart, and it should be the last that does. Peers negotiate a wire format and skip what they do not know,
but only unit tests had shown that. The lowest and the highest format were both 8, so no two processes had ever differed.

## The options

| the second build | |
| --- | --- |
| An earlier commit | Formats changed freely before the release, so none is compatible. CI would also build everything twice. |
| A switch in the product | A bank would run code that exists only for a test. |
| A patch, applied while building | It breaks whenever a line near it changes. |
| The linker's `--wrap` | It takes mangled names, and those of `write_frame` and `encode` spell out every kind of frame and message. |
| **Three files that include the product's own, with a function renamed** | They take the place of those in the libraries. It costs four compilations and a link. |

The made-up release uses both kinds of change that [upgrades](../docs/upgrades.md#changing-a-format) allows without a feature level. Everybody gets a frame and protobuf fields that are new, and
the records on its disks have a new field. Peers that speak format 9 get heartbeats in a frame that format 8 cannot read.

## What it showed

Four members, each with a producer and a ledger, go up one at a time and then down again. Half of the rollbacks follow a `SIGKILL`. No other member refused a batch,
no datagram counted as malformed, and each ledger read exactly what the receipts said. It takes 25 s. The product needed no change.

We had expected trouble just after a rollback, when peers still send the new heartbeat. The node's first own heartbeat makes them forget its version, so it passes at once.

A test that passes the first time proves little, so we broke the made-up release twice:

| break | the test says |
| --- | --- |
| It sends the new heartbeat without asking what the peer speaks | the first upgraded node never becomes ready |
| Its new frame has a type outside the range that is skipped | peers count malformed datagrams |

A rise of the feature level is not part of this test. `upgrade_test.py` and `formats_test.cpp` have that.
