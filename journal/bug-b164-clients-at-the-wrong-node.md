# B163, B164, B165, B212, B213: a command or a client at the wrong node

Outside tests of 0.6.0 found all five, in what that release had added: a client that knows a member's several nodes.

| | how it showed | cause |
| --- | --- | --- |
| B163 | `declare-current` at the right site declared the other site's copy, and a committed batch was replaced. `status --wait` passed at a dead node. | Every command took `other_nodes` from its file. |
| B164 | The first site lost its line, and the standby served. Running clients stayed, and `submit` exited with 0 though its payments were never delivered. | Only new calls chose a node. Open ones were ended only by a node that knew itself replaced, which one that is cut off cannot learn. |
| B165 | With a wrong address in its list, a reader went on in another network during a restart. | The choice looked only at `ready` and `state`. |
| B212 | Closing a Python producer in a signal's handler hung for good. | The interrupted thread held the choice's lock across a call. |
| B213 | On a narrow line all new calls went to the standby. | An answer that took over a second counted as silence, which ranked below standing by. |

## Fix

The choice has left the callers' threads. A thread for each address asks for the status, and hands the answers to `Choice`, which does no I/O and is the same in both libraries.

- Each answer names the member and, newly, the network. `Choice` compares them before it looks at anything else.
- A late answer is no news. A node that was ready and is late ranks just below one that is ready now. At most one is, so that is the only reason to leave it.
- A `Tether` knows every call and its node, and ends those at a node that is not chosen. Every reader and producer already outlasts a broken call, so none of them changed.
- Commands that are about one disk or process register their flags with `add_flags_for_one_node`. The C++ `declare_current` goes to the first address.

| to end the calls | |
| --- | --- |
| Close the channel | C++ cannot. In Python the next call on it raises `ValueError`, in whichever thread comes. |
| Have each reader and producer register its call | Seven places in C++, and none for a user's own stubs. |
| **An interceptor in C++, a wrapper of the stubs' methods in Python** | One place each, and a call that begins just after the move is caught too. Clients with one address have neither. |

## Cost

- A thread for each address, and one brief status a second from each client, also while it is idle.
- The first call waits a quarter of a second for an address that drops packets, even if the first node is ready.
- A stub that is kept from `Node::channel()` fails with `UNAVAILABLE` while another node is chosen.
- `status --config` no longer shows the other node, and `declare-current` refuses `--other-node`.

## Tests

`tests/shipping/right_node_test.py` on real nodes, each case of which failed on the code before. `ChoiceOfTwo` in `clients/cpp/choice_test.cpp` and `tests/shipping/choice_test.py` has the rules in simulated time, among them that of B213.

The first version of the handler's test passed without the fix, since the signal found the lock free half of the time. It now fires inside a call to a paused node.

## What is left

A client that starts while its first node is down has only one answer, and nothing to compare it with. It goes on asking the first address, and fails if that turns out to be another's. To close that, a client's file would have to name its network.
