/* Voters that start again on any disk, and rosters that change the voters. README.md has the rules.
 *
 * The origin has signed two blocks for one place, and shows either to anybody. The properties:
 *   AGREEMENT  no two members can ever count a commit of different ones
 *   CAUGHT UP  a node that becomes current holds a block if one was committed before its start
 *
 * Parameters, with -D:
 *   NODES      up to five honest members
 *   LIARS      so many more sit in every configuration. They vote for both blocks, are always ready, and answer
 *              that they are current and hold nothing
 *   G0, G1, G2 the honest voters of each generation, as bits
 *   REMOVERS   the voters that have voted to remove those whom G1 lacks, as bits
 *   STARTS     up to two starts, of which LOSSES are on an old or empty disk
 *   SPARES     the voters that have a second node, as bits. Any number of them may go on with its disk
 *   BUG_...    breaks one rule
 *
 * Any step may wait for ever, and no vote is lost. So a block counts as committed once some member could count it.
 */
#ifndef LIARS
#define LIARS 0
#endif
#ifndef REMOVERS
#define REMOVERS 0
#endif
#ifndef SPARES
#define SPARES 0
#endif
#define BIT(i) (1 << (i))
#define IN(set, i) (((set) >> (i)) & 1)
#define SIZE(s) (IN(s, 0) + IN(s, 1) + IN(s, 2) + IN(s, 3) + IN(s, 4))
#if defined(G2)
#define LAST 2
#elif defined(G1)
#define LAST 1
#else
#define LAST 0
#define G0 (BIT(NODES) - 1)
#endif

#define BEHIND 0
#define INTACT 1
#define CURRENT 2

/* By generation. */
byte voters[LAST + 1], ready[LAST + 1];
byte ready_after[2 * (LAST + 1)]; /* and by start: those that knew of it when they became ready */
hidden byte seats[LAST + 1], quorum[LAST + 1];
#define AMONG(set, g) (SIZE((set) & voters[g]) + LIARS)
/* Of generation k, under roster g. */
#if REMOVERS == 0
#define QUORUM(k, g) quorum[k]
#define SEATS(k, g) seats[k]
#else
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) < (b) -> (b) : (a))
#define SAFE (seats[0] - quorum[0] + 2 * quorum[1] - seats[1])
#define QUORUM(k, g) ((k) == (g) -> quorum[k] : MIN(quorum[0], MAX(quorum[0] - seats[0] + seats[1], SAFE)))
#define SEATS(k, g) seats[g]
#endif
#ifdef BUG_SETTLES_AT_ONCE
#define IS_SETTLED(g) true
#else
#define IS_SETTLED(g) ((g) == 0 || AMONG(ready[g], g) >= quorum[g])
#endif

/* By node. `starts` is its crash vector: a bit for each start in the network. */
byte block[NODES], standing[NODES], roster[NODES], settled[NODES], starts[NODES];
byte heard[NODES], intact[NODES];
byte answered[NODES]; /* whatever they have named */

/* The blocks that each voter has voted for, under each roster and with each crash vector. */
#define VECTORS (STARTS + 1 + STARTS / 2)
byte votes[(LAST + 1) * NODES * VECTORS];
#define VOTES(g, node, vector) votes[((g) * NODES + (node)) * VECTORS + (vector)]
byte started, lost, starts_of[NODES], committed;
byte forgetful; /* their disks have gone back since all were last current. They are fewer than any quorum */
byte owing; /* the nodes that have started since the commit, and are not current yet */
byte locked = REMOVERS; /* the voters that remember their votes for the removal */

hidden byte g, k, n, b, view, vector, set, holds, by_quorum;

/* Into `set`: who votes, as far as that node knows. */
inline find_voters(node) {
  set = 0;
  for (k : settled[node] .. roster[node]) { set = set | voters[k] }
}

/* A member that knows the starts in `view` counts a vote that was given with `vector`. */
#ifdef BUG_NO_CRASH_VECTOR
#define STANDS(node) true
#else
#define STANDS(node) ((vector & ~view) == 0 && (view & starts_of[node] & ~vector) == 0)
#endif

/* It learns that a voter is ready only with the starts that the voter knew by then. */
#if defined(BUG_VOTES_OUTLIVE_A_HANDOVER) || defined(BUG_SETTLES_AT_ONCE)
#define IS_SETTLED_IN_VIEW(g) IS_SETTLED(g)
#else
#define UNSEEN(g, start) (IN(view, start) -> 0 : ready_after[2 * (g) + (start)])
#define IS_SETTLED_IN_VIEW(g) ((g) == 0 || AMONG(ready[g] & ~UNSEEN(g, 0) & ~UNSEEN(g, 1), g) >= quorum[g])
#endif

inline count() {
  for (g : 0 .. LAST) {
    for (view : 0 .. BIT(started) - 1) {
      for (b : 1 .. 2) {
        set = 0;
        for (n : 0 .. NODES - 1) {
          for (vector : 0 .. BIT(started) - 1) { set = set | ((STANDS(n) && (VOTES(g, n, vector) & b)) << n) }
        }
        for (k : 0 .. g) {
#ifdef BUG_ONLY_NEW_VOTES
          holds = AMONG(set, k) >= QUORUM(k, g)
#else
          holds = (holds || IS_SETTLED_IN_VIEW(k)) && AMONG(set, k) >= QUORUM(k, g)
#endif
        }
        committed = committed | (holds -> b : 0)
      }
    }
  }
  assert(committed != 3); /* AGREEMENT */
  /* Votes for a committed block can add nothing. */
  for (n : 0 .. (LAST + 1) * NODES * VECTORS - 1) { votes[n] = votes[n] & ~committed }
  skip
}

#define MAY_LAG (standing[me] == INTACT && settled[me] == roster[me] && !IN(SPARES, me))
#ifdef BUG_VOTES_AT_ONCE
#define MAY_VOTE true
#else
#define IS_ANSWERED (AMONG(answered[me] | BIT(me), roster[me]) >= quorum[roster[me]])
#define MAY_VOTE (standing[me] == CURRENT || (MAY_LAG && IS_ANSWERED))
#endif
inline vote() {
  find_voters(me);
  VOTES(roster[me], me, starts[me]) = VOTES(roster[me], me, starts[me]) | (IN(set, me) && MAY_VOTE -> block[me] : 0);
  count()
}

#ifdef BUG_LOCKED_VOTERS_COUNT
#define HAS_LOCK(node) false
#else
#define HAS_LOCK(node) (IN(locked, node) && roster[node] == 0)
#endif

inline begin_round() { heard[me] = 0; intact[me] = 0; answered[me] = 0 }
#define TAKES_OVER (settled[me] < roster[me] && IN(voters[roster[me]] & ~ready[roster[me]], me))

/* Those that node `n` knows. */
inline learn_starts() {
  for (k : 0 .. NODES - 1) {
    set = ((starts_of[k] & starts[n] & ~starts[me]) != 0) << k;
    heard[me] = heard[me] & ~set; intact[me] = intact[me] & ~set
  }
  starts[me] = starts[me] | starts[n]
}

/* The voter promises, and answers. The answer counts once the node holds that block, or for a non-voter either. */
inline ask(other) {
  d_step {
    other < NODES && other != me && (standing[me] < CURRENT || TAKES_OVER) && roster[other % NODES] == roster[me];
    n = other % NODES;
    find_voters(me);
#ifdef BUG_ANSWERS_NAME_NO_HASH
    holds = true;
#else
    holds = !IN(set, me) || (block[me] | block[n]) != 3;
#endif
    find_voters(n);
    if
    :: IN(set, n) && holds && !HAS_LOCK(n) ->
       starts[n] = starts[n] | starts_of[me];
       learn_starts();
       block[me] = (block[me] -> block[me] : block[n]);
       heard[me] = heard[me] | BIT(n);
       intact[me] = intact[me] | ((standing[n] >= INTACT) << n);
       vote()
    :: else
    fi
  }
}

/* An intact voter may vote once a quorum has answered, without fetching anything. */
inline ask_without_room(other) {
  d_step {
    other < NODES && other != me && MAY_LAG && roster[other % NODES] == roster[me];
    n = other % NODES;
    starts[n] = starts[n] | starts_of[me];
    learn_starts();
    answered[me] = answered[me] | BIT(n);
    vote()
  }
}

#ifdef BUG_TOO_FEW_INTACT
#define BLOCKING(k) (seats[k] - quorum[k])
#else
#define BLOCKING(k) (seats[k] - quorum[k] + 1)
#endif
#ifdef BUG_SPARES_ARE_EVERY_VOTER
#define HEARS_NO_SPARE true
#else
#define HEARS_NO_SPARE ((SPARES & ~(intact[me] | ((standing[me] >= INTACT) << me))) == 0)
#endif
inline judge() {
  holds = true; by_quorum = true;
#ifdef BUG_ONLY_NEW_ANSWERS
  for (k : roster[me] .. roster[me]) {
#else
  for (k : settled[me] .. roster[me]) {
#endif
    set = AMONG(heard[me] | BIT(me), k) >= QUORUM(k, roster[me]) &&
          AMONG(intact[me] | ((standing[me] >= INTACT && !HAS_LOCK(me)) << me), k) >= BLOCKING(k);
    by_quorum = by_quorum && set;
    holds = holds && (set || (AMONG(heard[me] | BIT(me), k) == SEATS(k, roster[me]) && HEARS_NO_SPARE))
  }
#ifdef BUG_EVERY_VOTER_MAKES_READY
  by_quorum = holds;
#endif
  if
  :: holds ->
     assert(block[me] || !IN(owing, me)); /* CAUGHT UP */
     for (k : 0 .. 1) {
       g = 2 * roster[me] + k;
       ready_after[g] = ready_after[g] | ((by_quorum && TAKES_OVER && IN(starts[me], k)) << me)
     }
     ready[roster[me]] = ready[roster[me]] | ((by_quorum && TAKES_OVER) << me);
     standing[me] = CURRENT; owing = owing & ~BIT(me);
     for (k : 0 .. NODES - 1) { holds = holds && standing[k] == CURRENT }
     forgetful = (holds -> 0 : forgetful);
     begin_round();
     vote()
  :: else
  fi
}

inline start() {
  starts_of[me] = starts_of[me] | BIT(started); started++;
  starts[me] = starts[me] | starts_of[me];
  owing = owing | ((committed != 0) << me);
  begin_round()
}

/* An old disk may hold what the node held, or nothing. It has the first roster. */
inline lose_disk(kept) {
  d_step {
    started < STARTS && lost < LOSSES &&
        SIZE((forgetful | BIT(me)) & ~SPARES) < quorum[0] && SIZE((forgetful | BIT(me)) & ~SPARES) < quorum[LAST];
    forgetful = (lost + 1 < LOSSES -> forgetful | BIT(me) : 0);
    locked = locked & ~BIT(me);
    lost++; block[me] = kept; standing[me] = BEHIND; roster[me] = 0; settled[me] = 0; starts[me] = 0;
    start()
  }
}

proctype Node(byte me) {
  do
  :: d_step { !block[me]; block[me] = 1; vote() }
  :: d_step { !block[me]; block[me] = 2; vote() }
  :: ask(0) :: ask(1) :: ask(2) :: ask(3) :: ask(4)
  :: ask_without_room(0) :: ask_without_room(1) :: ask_without_room(2) :: ask_without_room(3) :: ask_without_room(4)
  :: d_step { standing[me] < CURRENT || TAKES_OVER; judge() }
  :: lose_disk(0) :: lose_disk(block[me])
  :: d_step {
       started - lost < STARTS - LOSSES;
#ifdef BUG_ANY_MARK_IS_PROOF
       standing[me] = INTACT;
#else
       standing[me] = (standing[me] -> INTACT : BEHIND);
#endif
       start();
       vote()
     }
#if LAST > 0
  /* Rosters do not wait for each other. A member that becomes a voter has forgotten no vote, but is not current. */
  :: d_step {
#if REMOVERS
       roster[me] < LAST && IN(voters[1], me);
#else
       roster[me] < LAST;
#endif
       find_voters(me);
       roster[me]++;
       standing[me] = (standing[me] == CURRENT && IN(voters[roster[me]] & ~set, me) -> INTACT : standing[me]);
       begin_round();
       vote()
     }
  :: d_step {
       settled[me] < roster[me] && (IS_SETTLED(settled[me] + 1) || IS_SETTLED(roster[me]));
       settled[me] = (IS_SETTLED(settled[me] + 1) -> settled[me] + 1 : roster[me]);
#ifndef BUG_ANSWERS_OUTLIVE_A_HANDOVER
       begin_round();
#endif
       vote()
     }
#endif
  od
}

init {
  byte i;
  atomic {
    voters[0] = G0;
#if LAST > 0
    voters[1] = G1;
#endif
#if LAST > 1
    voters[2] = G2;
#endif
    for (i : 0 .. LAST) { seats[i] = SIZE(voters[i]) + LIARS; quorum[i] = (2 * seats[i] + 2) / 3 }
    for (i : 0 .. NODES - 1) { standing[i] = CURRENT; run Node(i) }
  }
}
