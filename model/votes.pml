/* Votes and certificates for one stream, through power losses, lost disks and a change of voters.
 * model/README.md states the rules in words. The property: no two certificates ever contradict each other.
 *
 * The origin is hostile, and has signed three histories. Any voter may be shown any of them at any time.
 *
 *              +-- A1
 *        +- A -+
 *   o ---+     +-- A2
 *        +- B
 *
 * Hostile voters need no process: they have signed every vote, and answer every question with "nothing".
 * A vote is never taken back or lost, because a hostile member may have kept it. So a certificate exists as
 * soon as the votes for it do, whether or not anybody has put them together.
 *
 * Parameters, with -D:
 *   HONEST           how many honest members there are
 *   OLD, NEW         the honest voters of the first and the second term, as bit masks; no NEW, no change
 *   OLD_HOSTILE, NEW_HOSTILE   how many hostile voters each term has besides
 *   WIPES            0 to 2: how many disks may be lost. Loss i happens to member i * WIPE_STRIDE
 *   LEAVES           2 leaves A2 out, which makes the larger networks affordable
 *   BUG_...          plants a bug, to show that the rule which it breaks is needed
 */

#ifndef NEW
#define TERMS 1
#define NEW OLD
#define NEW_HOSTILE OLD_HOSTILE
#else
#define TERMS 2
#endif
#ifndef WIPE_STRIDE
#define WIPE_STRIDE 1
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5))

#define VOTERS(t) ((1 - (t)) * OLD + (t) * NEW)
#define HOSTILE(t) ((1 - (t)) * OLD_HOSTILE + (t) * NEW_HOSTILE)
#define SIZE(t) (COUNT(VOTERS(t)) + HOSTILE(t))
#ifdef BUG_SMALL_QUORUM
#define QUORUM(t) (SIZE(t) - (SIZE(t) - 1) / 3 - 1)
#else
#define QUORUM(t) (SIZE(t) - (SIZE(t) - 1) / 3)
#endif

/* The ends of the three histories. A block is written as the set of the ends that lie on or after it. */
#define B 0
#define A1 1
#define A2 2
#define BLOCK_A (BIT(A1) | BIT(A2))
#define SIDE_OF(e) ((e) == B -> BIT(B) : BLOCK_A)
#define ALL (BIT(LEAVES) - 1)

/* The losses that member m has suffered, as a set. */
#define LOSSES_OF(m) (lost & (((m) == 0) | (((m) == WIPE_STRIDE) << 1)))
#define VOTES(ends, t, known) ((ends) << (3 * ((t) + 2 * (known))))

/* On each member's disk. */
byte locks[HONEST];    /* the ends that it, or a voter that it has heard, may have voted for */
byte known[HONEST];    /* the losses that it knows of */
byte promised[HONEST]; /* it votes in no earlier term than this */
byte entered[HONEST];  /* 1 + the term in which it may vote; 0 on an empty disk */

/* In each member's memory, while it asks the voters of one term. */
byte asking[HONEST];   /* 1 + that term, or 0 */
byte heard[HONEST];

/* The world. */
int cast[HONEST];      /* every vote that it has ever sent */
byte sent[HONEST];     /* those from its present disk, without what it knew */
byte lost;
byte possible = ALL;   /* the ends that no certificate contradicts */

hidden byte block, term, view, voter, seen, count, counts;

/* Votes go together only if none was cast before a loss of its voter's disk that another one knows of.
 * `view` is the set of losses that the votes of one certificate know of between them. */
#ifdef BUG_VOTES_OUTLIVE_THEIR_DISK
#define FITS(seen, view, voter) true
#else
#define FITS(seen, view, voter) ((seen & ~view) == 0 && (view & LOSSES_OF(voter) & ~seen) == 0)
#endif

inline look_for_certificate() {
  for (view : 0 .. BIT(WIPES) - 1) {
    count = 0;
    for (voter : 0 .. HONEST - 1) {
      counts = 0;
      for (seen : 0 .. BIT(WIPES) - 1) {
        counts = counts || (FITS(seen, view, voter) && (cast[voter] & VOTES(block, term, seen)))
      }
      count = count + counts
    }
    possible = (count + HOSTILE(term) >= QUORUM(term) -> (possible & block) : possible)
  }
  assert(possible != 0)
}

/* A voter goes against a lock only if a certificate contradicts that, and then on the certified side. */
#define IS_FREE(me, e) ((locks[me] & ~BIT(e)) == 0)
#ifdef BUG_LEAVES_FOR_ANY_CHAIN
#define IS_RELEASED(me, e) ((locks[me] & possible & ~BIT(e)) == 0)
#else
#define IS_RELEASED(me, e) ((locks[me] & possible & ~BIT(e)) == 0 && HAS(possible, e))
#endif
#define MAY_VOTE(me) (entered[me] == promised[me] + 1 && HAS(VOTERS(promised[me]), me))

/* Repeating a vote from the same disk adds nothing, so the search leaves that out. */
inline vote(e) {
  d_step {
    e < LEAVES && MAY_VOTE(me) && (IS_FREE(me, e) || IS_RELEASED(me, e)) && !(sent[me] & VOTES(BIT(e), promised[me], 0));
    sent[me] = sent[me] | VOTES(BIT(e), promised[me], 0);
    cast[me] = cast[me] | VOTES(BIT(e), promised[me], known[me]);
    locks[me] = locks[me] | BIT(e);
    term = promised[me];
    block = BIT(e); look_for_certificate();
    block = SIDE_OF(e); look_for_certificate()
  }
}

/* Member `other` syncs what the question tells it, and answers with all that it knows. */
inline hear(other) {
  d_step {
    other < HONEST && other != me && asking[me] && !HAS(heard[me], other % HONEST) &&
        HAS(VOTERS(asking[me] - 1), other) && entered[other % HONEST] >= asking[me];
    known[other % HONEST] = known[other % HONEST] | LOSSES_OF(me);
#ifndef BUG_NO_PROMISE
    promised[other % HONEST] = promised[other % HONEST] | promised[me];
#endif
#ifndef BUG_ANSWERS_OUTLIVE_THEIR_DISK
    /* An answer is void once its giver is known to have lost its disk since. */
    for (voter : 0 .. HONEST - 1) {
      heard[me] = heard[me] & ~((LOSSES_OF(voter) & known[other % HONEST] & ~known[me]) != 0 -> BIT(voter) : 0)
    }
#endif
    heard[me] = heard[me] | BIT(other);
    known[me] = known[me] | known[other % HONEST];
    locks[me] = locks[me] | locks[other % HONEST];
    promised[me] = promised[me] | promised[other % HONEST]
  }
}

#define HAS_QUORUM(me) (asking[me] && COUNT(heard[me]) + HOSTILE(asking[me] - 1) >= QUORUM(asking[me] - 1))

proctype Member(byte me) {
  do
  :: vote(B)
  :: vote(A1)
  :: vote(A2)

  /* An empty disk: it asks the other voters of the newest term that it hears of, and enters that term. */
  :: d_step { entered[me] == 0 && asking[me] != promised[me] + 1 && HAS(VOTERS(promised[me]), me); asking[me] = promised[me] + 1; heard[me] = 0 }
  :: d_step { entered[me] == 0 && HAS_QUORUM(me); entered[me] = asking[me]; asking[me] = 0; heard[me] = 0 }

  /* A new term: it stops voting, asks the voters of the old term, itself among them, and enters the new. */
  :: d_step { TERMS == 2 && promised[me] == 0 && HAS(NEW, me); promised[me] = 1 }
  :: d_step { entered[me] == 1 && promised[me] == 1 && !asking[me] && HAS(NEW, me); asking[me] = 1; heard[me] = BIT(me) & OLD }
#ifdef BUG_NO_HANDOVER
  :: d_step { entered[me] == 1 && asking[me]; entered[me] = 2; asking[me] = 0; heard[me] = 0 }
#else
  :: d_step { entered[me] == 1 && HAS_QUORUM(me); entered[me] = 2; asking[me] = 0; heard[me] = 0 }
#endif

  :: hear(0)
  :: hear(1)
  :: hear(2)
  :: hear(3)
  :: hear(4)

#ifdef BUG_VOTE_BEFORE_SYNC
  :: d_step { me == 0; locks[me] = 0 }
#endif
  od
}

inline lose_disk(loss, member) {
  d_step {
    loss < WIPES && !HAS(lost, loss) && (WIPE_STRIDE > 0 || lost == loss);
    lost = lost | BIT(loss);
    known[member] = LOSSES_OF(member);
    sent[member] = 0; locks[member] = 0; promised[member] = 0; entered[member] = 0; asking[member] = 0; heard[member] = 0
  }
}

init {
  byte member;
  atomic {
    for (member : 0 .. HONEST - 1) {
      entered[member] = HAS(OLD, member);
      run Member(member)
    }
  }
  do
  :: lose_disk(0, 0)
  :: lose_disk(1, WIPE_STRIDE)
  od
}
