# B117: small batches kept a large one out

An outside test under stress sent a batch of 8 MB beside a trickle of small ones, at the least memory limit. It was larger than the queue for admission, which took such a batch only when it was empty.

The queue now takes any batch while it is under its budget. It can so exceed that by one batch, where before it held either its budget or one batch.

Test: `Saving.ABatchThatIsLargerThanTheQueueWaitsBehindSmallOnes`.
