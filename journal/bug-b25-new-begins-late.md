# B25: a subscriber from "new" missed what was saved before its first `next`

An outside test of the clients found it. A program could not learn when it had subscribed.

**Cause.** Both libraries called the node only within `next`.

**Fix.** From "new" they subscribe when they are made, and wait within the node's timeout for the starting place. They go on trying after that. With asyncio the wait is in `async with`.

**Cost.** That constructor can block.

**Test.** `test_new_is_what_comes_after_it_was_made` and `Client.TakesForNewWhatComesAfterItsSubscriberIsMade`.
