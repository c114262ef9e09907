# B239: the order stood for good after two quick admissions

**Found by** outside tests of 0.7.0, before its release.

**How it showed.** A single founder had trimmed. A second member was admitted, and a third before the second had fetched a cut. All three served, and no batch was ordered again.

**Cause.** A node takes a cut that a weak quorum of the present voters confirms. That had just risen to two, and only the founder had a cut.

**Fix.** A newcomer goes by the weak quorum of the roster before its admission, as it does for floors. So the second member takes the founder's cut, and the third then finds two.
Those voters may be hostile by now. So this holds only for a node that has its first disk, has no cut and finds the blocks trimmed, and only if a quorum has answered, in which no later voter has a cut.

**Not chosen.** To judge a stable page by the voters of its own time. The page says what its time is, so a founder could forge one for any node, for ever.

**Test.** `OrderOfAFounder.GoesOnThoughTwoVotersAreAdmittedBeforeEitherHasACut`, and the outside script.

## What is left

If the second member also loses its disk before it has a cut, the governors must resume the order.
