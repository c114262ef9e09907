/* How one stream commits and is certified: the rules of src/quorum. README.md states them.
 *
 * The origin is hostile, which covers every recovery. It has signed this tree, and shows anybody any of it:
 *
 *        1 --- 2 --- 3       blocks 1, 2 and 4 are of epoch 1
 *       / \                  blocks 5, 3 and 6 are of epochs 2, 3 and 4
 *      0   4
 *       \
 *        5 --- 6
 *
 * The properties:
 *   AGREEMENT  all that honest nodes commit, and all that can be certified, lies on one chain
 *   HELD       an honest voter still holds it
 *   KEPT       a node gives up nothing that it has committed, unless it loses its disk
 *
 * Parameters, with -D:
 *   HONEST    2 to 5 honest voters
 *   HOSTILE   how many hostile ones there are besides. They have voted for every block, and call each committed
 *   LOSSES    how many honest voters may lose their disks, and then vote again at once
 *   MAJORITY  a quorum is a majority, and not two thirds
 *   ADOPT     a node leaves its chain for any that ends in a later epoch. Today it leaves only void blocks, which
 *             is a case of that
 *   ONLY_KEPT with ADOPT: an epoch opens without any promise, as after a waiver. Only KEPT is checked
 *   BUG_...   breaks a rule, or goes beyond the bound
 *
 * No vote is ever lost, and any may be late for ever. So a node may count any set of the votes that were ever given,
 * also those from before a loss of the voter's disk.
 */

#ifndef HOSTILE
#define HOSTILE 0
#endif
#ifndef LOSSES
#define LOSSES 0
#endif

#define BLOCKS 6
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))

/* The block and its ancestors, as bits. */
#define CHAIN(b) (b == 0 -> 1 : (b == 1 -> 3 : (b == 2 -> 7 : (b == 3 -> 15 : (b == 4 -> 19 : (b == 5 -> 33 : 97))))))
#define EPOCH(b) (b == 0 -> 0 : (b == 3 -> 3 : (b == 5 -> 2 : (b == 6 -> 4 : 1))))
#define HEIGHT(b) (b == 4 || b == 6 -> 2 : (b == 5 -> 1 : b))
#define LEADS_TO(a, b) HAS(CHAIN(b), a)

#define V (HONEST + HOSTILE)
#if defined(BUG_SMALL_QUORUM)
#define QUORUM (V / 2)
#elif defined(MAJORITY)
#define QUORUM (V / 2 + 1)
#else
#define QUORUM ((2 * V + 2) / 3)
#endif
#ifdef BUG_ONE_WORD_IS_ENOUGH
#define WEAK_QUORUM 1
#else
#define WEAK_QUORUM (V <= 6 -> 2 : (V + 2) / 3)
#endif

#if defined(BUG_EPOCHS_ADD_UP)
#define COUNTS_FOR(b, voted) LEADS_TO(b, voted)
#elif defined(BUG_VOTE_NAMES_NO_HASH)
#define COUNTS_FOR(b, voted) (HEIGHT(b) <= HEIGHT(voted) && EPOCH(b) == EPOCH(voted))
#else
#define COUNTS_FOR(b, voted) (LEADS_TO(b, voted) && EPOCH(b) == EPOCH(voted))
#endif

#ifdef ADOPT
#define MAY_TAKE(n, b) (LEADS_TO(tip[n], b) || EPOCH(b) > EPOCH(tip[n]))
#else
#define MAY_TAKE(n, b) LEADS_TO(tip[n], b)
#endif
#ifdef BUG_GIVES_UP_COMMITTED
#define HALTS(n, b) false
#else
#define HALTS(n, b) (!LEADS_TO(committed[n], b))
#endif

/* With ADOPT, an epoch opens as in Raft: a quorum has promised it, and votes in no earlier one. The parent of its
 * first block contains each of their tips, or is of a later epoch. */
#define PARENT_OF_FIRST(e) (e == 2 -> 0 : (e == 3 -> 2 : 5))
#define COVERS(b, t) (LEADS_TO(t, b) || EPOCH(b) > EPOCH(t))

byte tip[HONEST], committed[HONEST];
byte votes[BLOCKS + 1];  /* the honest voters whose votes count for each block */
byte words[BLOCKS + 1];  /* those that have known it to be committed, and so would say and sign that */
byte promised[HONEST], promises[5];
byte highest;  /* of all that is committed or certified */
byte losses;

hidden byte i, held;

inline on_commit(b) {
#ifndef ONLY_KEPT
  assert(LEADS_TO(b, highest) || LEADS_TO(highest, b)); /* AGREEMENT */
  highest = (LEADS_TO(highest, b) -> b : highest);
#else
  skip
#endif
}

inline check() {
  held = 0;
  for (i : 0 .. HONEST - 1) {
    held = held || LEADS_TO(highest, tip[i]);
    assert(LEADS_TO(committed[i], tip[i])) /* KEPT */
  }
  assert(held) /* HELD */
}

inline vote(n, b) {
  for (i : 1 .. BLOCKS) { votes[i] = votes[i] | (COUNTS_FOR(i, b) && EPOCH(b) >= promised[n] -> BIT(n) : 0) }
}

#if defined(ADOPT) && !defined(ONLY_KEPT)
#define IS_PROMISED(e) (e < 2 || COUNT(promises[e]) + HOSTILE >= QUORUM)
#define IS_OPEN(e) (IS_PROMISED(e) && (e != 4 || IS_PROMISED(2)))
#else
#define IS_OPEN(e) true
#endif

inline steps(n, b) {
  if
  :: d_step { /* It syncs up to that block, and votes. */
       b != tip[n] && MAY_TAKE(n, b) && !HALTS(n, b) && IS_OPEN(EPOCH(b)) ->
       tip[n] = b;
       vote(n, b);
       check()
     }
#ifdef BUG_VOTES_BEFORE_SYNC
  :: d_step { /* and then loses power */
       MAY_TAKE(n, b) -> vote(n, b); skip
     }
#endif
  :: d_step { /* It commits by the votes of a quorum, or by the word of a weak quorum. */
       LEADS_TO(b, tip[n]) && !LEADS_TO(b, committed[n]) &&
       (COUNT(votes[b]) + HOSTILE >= QUORUM || COUNT(words[b]) + HOSTILE >= WEAK_QUORUM) ->
       committed[n] = b;
       for (i : 1 .. BLOCKS) {
         words[i] = words[i] | (LEADS_TO(i, b) -> BIT(n) : 0);
         votes[i] = votes[i] | (LEADS_TO(i, b) -> BIT(n) : 0)
       }
       on_commit(b);
       check()
     }
#ifdef BUG_SIGNS_WHAT_IT_HOLDS
  :: d_step { LEADS_TO(b, tip[n]) -> words[b] = words[b] | BIT(n) }
#endif
  :: d_step { /* Anybody collects a certificate. */
       COUNT(words[b]) + HOSTILE >= WEAK_QUORUM -> on_commit(b); check()
     }
  fi
}

inline promise(n, e) {
  d_step {
    promised[n] < e && EPOCH(tip[n]) < e && COVERS(PARENT_OF_FIRST(e), tip[n]) ->
    promised[n] = e;
    promises[e] = promises[e] | BIT(n)
  }
}

active [HONEST] proctype voter() {
  do
  :: steps(_pid, 1)
  :: steps(_pid, 2)
  :: steps(_pid, 3)
  :: steps(_pid, 4)
  :: steps(_pid, 5)
#if defined(ADOPT) && !defined(ONLY_KEPT)
  :: steps(_pid, 6)
  :: promise(_pid, 2)
  :: promise(_pid, 3)
  :: promise(_pid, 4)
#endif
  :: d_step {
       losses < LOSSES ->
       losses++;
       tip[_pid] = 0;
       committed[_pid] = 0;
       promised[_pid] = 0;
       check()
     }
  od
}
