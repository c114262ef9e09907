# B50: a forked worker sent into its parent's producer, and nothing was saved

An outside test of the clients found it. Every `send` succeeded.

**Cause.** The threads stay in the parent.

**Fix.** In a forked child, every use of an inherited client raises the `Error` "inherited".

**Cost.** A `Node` that was made before a fork cannot be used after it.

**Test.** `test_a_forked_child_neither_uses_nor_closes_its_parents_clients`.
