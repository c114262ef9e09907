/* What becomes of the batches that an origin has gone on without. README.md states the rules.
 *
 * Two clients use one producer's key, one after the other, and each has one payment. A batch is a payment under a
 * number. A chain is the set of its batches, since their order is not promised. That committed blocks stay is
 * taken from the models of commits and epochs.
 *
 * The properties:
 *   ONCE      no number is used twice, and no payment is committed twice
 *   SURVIVES  a batch that a surviving disk has ever held is committed, or that disk still has it
 *   ASIDE     a batch is set aside only if another is committed under its number; with fresh numbers, never
 *   READ      once nothing more can happen, each such batch is committed or set aside, and the payment of
 *             each client that lives is committed
 *
 * Parameters, with -D:
 *   HOLDERS  members that may be away for any number of starts
 *   STARTS   how often the origin starts on an old or empty disk
 *   LOSSES   how many holders may lose their disks
 *   FRESH    a new client takes the fresh number, and not the one after the highest
 *   BUG_...  breaks a rule
 *
 * Any verdict that was ever sent may arrive at any later time.
 */

#ifndef LOSSES
#define LOSSES 0
#endif

#define NUMBERS 7
#define BATCH(client, number) (1 << (2 * (number) + (client)))
#define UNDER(number) (3 << (2 * (number)))
#define PAYMENT(client) (5461 << (client))
#define RIVALS(set) ((((set) & PAYMENT(0)) << 1) | (((set) & PAYMENT(1)) >> 1))
#define WITHIN(part, whole) (((part) & ~(whole)) == 0)
#define AT_MOST_ONE(set) (((set) & ((set) - 1)) == 0)
#define LOWEST(set) ((set) & -(set))

#ifdef BUG_FORGETS_ONCE_SAVED
#define SAVED_FOR_HOLDERS chain
#else
#define SAVED_FOR_HOLDERS committed
#endif
#ifdef BUG_SETS_ASIDE_BEFORE_COMMIT
#define USED_FOR_HOLDERS chain
#else
#define USED_FOR_HOLDERS committed
#endif
#ifdef BUG_CONFLICT_BEFORE_COMMIT
#define USED_FOR_CLIENTS chain
#else
#define USED_FOR_CLIENTS committed
#endif
#ifdef BUG_CLIENT_FORGETS_AT_RECEIPT
#define SAVED_FOR_CLIENTS chain
#else
#define SAVED_FOR_CLIENTS committed
#endif
#ifdef BUG_SKIPS_BY_NUMBER
#define HAS_ALREADY(set) ((set) | RIVALS(set))
#else
#define HAS_ALREADY(set) (set)
#endif
#ifdef BUG_SKIPS_NOTHING
#define LACKED(set) ((set) & ~RIVALS(chain))
#else
#define LACKED(set) ((set) & ~chain & ~RIVALS(chain))
#endif
#ifdef BUG_FRESH_IGNORES_EPOCH
#define LEAP (starts > 0)
#else
#define LEAP starts
#endif

short chain, committed; /* the origin's */
byte starts, losses;

short copy[HOLDERS], orphans[HOLDERS], aside[HOLDERS];
bool is_astray[HOLDERS];                         /* the origin has gone on without that copy */
short told_saved[HOLDERS], told_aside[HOLDERS];  /* verdicts on their way */
short offered[HOLDERS];                          /* only with BUG_OFFERS_ONCE */
short ever_held[HOLDERS];                        /* for the properties */

mtype = {unborn, sending, satisfied, dead};
mtype state[2] = unborn;
byte number[2];
bool has_receipt[2];

hidden byte i, next;
hidden short batch;

inline check() {
  assert(AT_MOST_ONE(committed & PAYMENT(0)) && AT_MOST_ONE(committed & PAYMENT(1))); /* ONCE */
  for (i : 0 .. HOLDERS - 1) {
    assert(WITHIN(ever_held[i], committed | copy[i] | orphans[i] | aside[i])); /* SURVIVES */
#ifdef FRESH
    assert(aside[i] == 0); /* ASIDE */
#else
    assert(WITHIN(aside[i], RIVALS(committed))); /* ASIDE */
#endif
  }
  skip
}

inline save(it) {
  assert(((it | RIVALS(it)) & chain) == 0); /* ONCE */
  chain = chain | it
}

/* One more than the highest number that the origin has saved. */
inline describe() {
  next = 0;
  for (i : 0 .. NUMBERS - 1) { next = (chain & UNDER(i) -> i + 1 : next) }
  skip
}

inline sign(c, n) {
  assert(n < NUMBERS);
  number[c] = n;
  has_receipt[c] = false
}

/* It goes on from what is committed, or from the copy of a holder that answers. */
inline start(adopted, from) {
  starts++;
  chain = adopted;
  for (i : 0 .. HOLDERS - 1) { is_astray[i] = i != from }
  skip
}

active proctype origin() {
  do
  :: d_step { committed != chain -> committed = chain; check() }
  :: d_step { starts < STARTS -> start(committed, HOLDERS) }
  od
}

#define h (_pid - 1)
active [HOLDERS] proctype holder() {
  do
  :: d_step { !is_astray[h] && copy[h] != chain -> copy[h] = chain; ever_held[h] = ever_held[h] | chain }
  :: d_step { !is_astray[h] && !WITHIN(copy[h], committed) -> committed = committed | copy[h]; check() }
  :: d_step { starts < STARTS && WITHIN(committed, copy[h]) -> start(copy[h], h) }
#ifndef BUG_CUTS_BEFORE_KEEPING
  :: d_step { is_astray[h] && !WITHIN(copy[h] & ~committed, orphans[h] | aside[h]) -> orphans[h] = orphans[h] | copy[h] }
  :: d_step {
       is_astray[h] && WITHIN(copy[h] & ~committed, orphans[h] | aside[h]) ->
#else
  :: d_step { /* and then loses power */
       is_astray[h] ->
#endif
       copy[h] = 0;
       is_astray[h] = false;
       check()
     }
  :: d_step { /* The origin saves one again. */
       LACKED(orphans[h] & ~offered[h]) != 0 ->
       batch = LOWEST(LACKED(orphans[h] & ~offered[h]));
#ifdef BUG_OFFERS_ONCE
       offered[h] = offered[h] | batch;
#endif
       save(batch)
     }
  :: d_step { /* It sends its verdicts. */
       !WITHIN(orphans[h] & HAS_ALREADY(SAVED_FOR_HOLDERS), told_saved[h]) ->
       told_saved[h] = told_saved[h] | orphans[h] & HAS_ALREADY(SAVED_FOR_HOLDERS)
     }
  :: d_step {
       !WITHIN(orphans[h] & RIVALS(USED_FOR_HOLDERS), told_aside[h]) ->
       told_aside[h] = told_aside[h] | orphans[h] & RIVALS(USED_FOR_HOLDERS)
     }
  :: d_step { /* They arrive. */
       (orphans[h] & (told_saved[h] | told_aside[h])) != 0 ->
       aside[h] = aside[h] | orphans[h] & told_aside[h];
       orphans[h] = orphans[h] & ~(told_saved[h] | told_aside[h]);
       check()
     }
  :: d_step {
       losses < LOSSES ->
       losses++;
       copy[h] = 0;
       orphans[h] = 0;
       aside[h] = 0;
       ever_held[h] = 0
     }
  od
}

#define c (_pid - 1 - HOLDERS)
#define OWN BATCH(c, number[c])
active [2] proctype client() {
  do
  :: d_step { /* The first may still be resending when the second begins. */
       state[c] == unborn && (c == 0 || has_receipt[0]) ->
       describe();
#ifdef FRESH
       next = next + LEAP;
#endif
       sign(c, next);
       state[c] = sending
     }
  :: d_step {
       state[c] == sending && (chain & UNDER(number[c])) == 0 ->
       batch = OWN;
       save(batch);
       has_receipt[c] = true
     }
  :: d_step { /* It is told of a conflict, and signs its payment again. */
       state[c] == sending && (USED_FOR_CLIENTS & RIVALS(OWN)) != 0 -> describe(); sign(c, next)
     }
#ifdef BUG_AWAIT_CALLS_IT_LOST
  :: d_step { state[c] == sending && has_receipt[c] && (chain & OWN) == 0 -> next = number[c] + 1; sign(c, next) }
#endif
  :: d_step { state[c] == sending && (SAVED_FOR_CLIENTS & OWN) != 0 -> state[c] = satisfied; number[c] = 0 }
  :: d_step { state[c] == sending && has_receipt[c] -> state[c] = dead; number[c] = 0 }
  od
}

#define IS_SERVED(client) (state[client] != sending && (state[client] != satisfied || (committed & PAYMENT(client)) != 0))
active proctype at_rest() {
  timeout;
  d_step {
    for (i : 0 .. HOLDERS - 1) { assert(orphans[i] == 0 && WITHIN(ever_held[i], committed | aside[i])) } /* READ */
    assert(IS_SERVED(0) && IS_SERVED(1))
  }
}
