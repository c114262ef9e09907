# Retries, when most numbers are never saved

## The problem

The starting design kept a high-water mark for each producer, and told any retry at or below it "already saved". But
overload is the normal state: in `five-continents` five batches in six are refused, so a producer's saved numbers are
mostly gaps. A client that lost its connection and repeats a batch that had been refused would be told that it is saved.
That is silent loss.

## Options

1. **High-water mark, and numbers must rise.** A lower number that is not saved is rejected for good. It needs little state
   and keeps each producer's order, but the client must sign again after every refusal that a later batch overtook, and
   two threads of one producer race. Below a checkpoint the node still cannot tell saved from refused.
2. **Remember every number.** Exact, and unbounded.
3. **Exact for the latest, runs for the rest, and say so when it is too old.** Receipts for a bounded number of batches;
   behind them each producer's 32 highest runs of consecutive numbers, which is also what a checkpoint carries.

Only the third was built. It is the only one that is bounded and never wrong.

## What it costs

We budget 128 bytes for a receipt and its index. A producer without gaps takes under 8 bytes of a checkpoint for its first
10,000 batches and is never forgotten; one with gaps takes at most 660. `RetryState.MayForgetButIsNeverWrong` compares the
whole with a plain set. The price is that the node does not keep a producer's order for it: batches are saved as they arrive.

## Refusing is harder than it looks

A refusal says "not saved", so it may be given only by a node that knows. A starting node does not, nor does one whose sync
failed, nor one whose queue is too full to compare a retry. These answer `UNAVAILABLE`. A retry whose first attempt is
still waiting joins it, so that one cannot be refused and the other saved.

The simulator found two more. A batch was told "conflict" because of a rival that was only on its way to a disk, and never
got there. And an append that a full disk refused had written its first block, which a later start found and delivered.

## Checking only what will be admitted

With six times the load that fits, a queue in arrival order always has its head about to expire. Checking the head's
signature would mostly be wasted, and the block would not be ready when the network is. So two blocks' worth are kept
checked, and a batch that would not last until its turn is refused unchecked, provided that a later one would.
