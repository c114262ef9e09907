# Calls that failed though the node was there

**Found by** a tester, and shown by a second reader of the fixes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The first call of a Python `Node` after the node's restart raised "Socket closed", 8 times of 8. | An idle channel learns only from a call that its connection is gone. | A call that ends in `UNAVAILABLE` is made once more, within its time. | `test_the_first_call_after_a_restart_finds_the_node` |
| Two certificates without a role could take all slots of a method that anybody may call. `submit` and `tail` begin with one, `GetStatus`. | The slots were reserved against one client only. | Half of the reserve is for clients with a role. | `Access.ClientsWithoutARoleLeaveSomeSlotsToThoseWithOne` |

**Cost.** A true `UNAVAILABLE` takes two calls in Python. Two clients that have roles can still take all slots.
