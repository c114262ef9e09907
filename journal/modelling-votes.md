# What a model found in the rules for votes

## The problem

A certificate is to prove that no other history of a stream can ever be certified. Without lost disks or changes of voters that is the
usual argument: two quorums share an honest voter. Our members do lose disks, and the roster does change. The draft had a rule for each, and
nobody had checked them, so we wrote [a model](../model) before any code.

The model treats a certificate as existing as soon as its votes do. A hostile member may keep votes, and put them together years later.

## What the draft got wrong

**A vote outlives its disk.** The draft let a wiped voter vote again once it had heard a quorum of the others, on a chain that extends
theirs. Among four voters, one of them hostile, SPIN breaks that within 118 states (`BUG_VOTES_OUTLIVE_THEIR_DISK`):

1. `v` votes for A, and loses its disk. Nobody honest has seen that vote, or A.
2. `v` hears everybody, learns nothing, and certifies B with `w` and the hostile voter.
3. `u` is shown A and votes for it. With the old vote of `v` and the hostile one, A is certified too.

| cure | why not, or why |
| --- | --- |
| Count a wiped voter among the f for good | Disks are replaced in the ordinary course of things, and f would be used up. |
| A vote counts only once a quorum has stored it | It adds a round trip and a sync to every certificate. Not modelled. |
| All votes of a certificate name the same set of losses | One hostile voter could announce losses to different members for ever, so that no quorum ever agrees. Not modelled. |
| **A vote names the losses that its voter knows of, and a certificate may not mix a vote with one that knows it to be from a lost disk** | Chosen. In step 3 `u` knows of the loss, since it answered in step 2. It costs nothing until a disk is lost. These are the crash vectors of Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage" (2017). |

**So does an answer.** Among seven voters, one that answers a joining voter can lose its own disk, join again through voters who have not
been asked yet, and so forget the first loss. It takes two losses, and SPIN about 800,000 states (`BUG_ANSWERS_OUTLIVE_THEIR_DISK`). So the same rule applies to answers.

**Changing one voter at a time is not enough.** Neighbouring quorums overlap, but three removals in a row take seven voters to four, and
can leave a quorum that shares no honest voter with an old certificate. Nothing in the draft told those who stay. The model shows it with the removals in one
step (`BUG_NO_HANDOVER`). Now every voter joins each new term by taking over the locks of a quorum of the old one, just as a wiped voter
does. That is one rule where there were two, and it needs no limit on how many voters change at once.

## Wrong guesses

- Our first model let a voter whose lock was refuted vote for *any* chain. The draft had said "and then votes on the certified one", and we took
  that for a remark. It is needed (`BUG_LEAVES_FOR_ANY_CHAIN`).
- We expected the handover to be needed from six voters to four, and the promise from five to four. Neither is: with f = 1 on both sides
  the quorums still share an honest voter. Both bugs show only when f falls.
