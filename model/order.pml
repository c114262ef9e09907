/* One order of cuts, as a function of committed streams. It is a design, and not built: journal/one-order.md states it.
 *
 * Three terms have five slots. The first of each term is its opening, which names an earlier slot as its parent:
 *
 *        term 1: 1 2      term 2: 3 4      term 3: 5
 *
 * A slot's chain is its parent's chain and its own term's slots up to itself. A chain stands for its series of cuts.
 *
 * The properties:
 *   AGREEMENT    of any two chains that a reader may find decided, one begins with the other
 *   NO_DEAD_END  with FORKS: everybody can come to read what is decided, and what a quorum of honest voters has accepted.
 *                So these can open another term without the liars
 *
 * Parameters, with -D:
 *   VOTERS    3 to 5
 *   HOSTILE   how many of them write any word at any time. Proposers always propose what they like
 *   MAJORITY  a quorum is a majority, and not two thirds
 *   TERMS     2 or 3
 *   LOSSES    a word is saved before it commits. So many times a voter loses that word, which may return at any later place
 *   CHANGES   1 or 2 changes of three voters, among four or five members. Each replaces one, whose stream may end
 *   FORKS     a hostile origin forks, so what a slot names may be known as committed only to some voters
 *   BUG_...   breaks a rule
 *
 * It takes for granted that a stream's commits lie on one chain. A reader may have any prefix of each stream, so the model
 * keeps all that any prefix has shown, and needs no readers.
 */

#ifndef HOSTILE
#define HOSTILE 0
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef CHANGES
#define CHANGES 0
#endif

#define MEMBERS (VOTERS + CHANGES)
#define SLOTS (2 * TERMS - 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define UP_TO(set, i) ((set) & (BIT((i) + 1) - 1))
#define TERM(slot) (((slot) + 1) / 2)
#define IS_HONEST(n) (n >= HOSTILE)

/* The last terms have the new voters. */
#define GENERATION(term) (term + CHANGES > TERMS -> term + CHANGES - TERMS : 0)
#define VOTERS_OF(term) ((BIT(VOTERS) - 1) << GENERATION(term))

#ifdef MAJORITY
#define QUORUM (VOTERS / 2 + 1)
#else
#define QUORUM ((2 * VOTERS + 2) / 3)
#endif
#define WEAK_QUORUM 2

#if defined(BUG_TOO_FEW_ACCEPT)
#define TO_DECIDE (VOTERS - QUORUM)
#elif defined(BUG_A_THIRD_DECIDES)
#define TO_DECIDE WEAK_QUORUM
#else
#define TO_DECIDE (VOTERS - QUORUM + 1)
#endif
#ifdef BUG_TOO_FEW_LEAVE
#define TO_OPEN (QUORUM - 1)
#else
#define TO_OPEN QUORUM
#endif
#if defined(BUG_NO_ECHO)
#define ECHOES 1
#elif defined(BUG_WEAK_ECHO)
#define ECHOES WEAK_QUORUM
#else
#define ECHOES QUORUM
#endif

/* A word is the slot that it accepts, or 8 more than a term that it only enters. Either leaves all earlier terms. */
#define ENTERS_2 10
#define ENTERS_3 11
#define TERM_OF(word) (word > 8 -> word - 8 : TERM(word))
#define IS_DUE(n, word) (word > 8 -> word - 8 > entered[n] : word > accepted[n] && TERM(word) >= entered[n] && MAY_ACCEPT(n, word % 8))

#ifdef BUG_LATE_WORDS_COUNT
#define COUNTS(n, word) true
#else
#define COUNTS(n, word) (TERM_OF(word) >= entered[n])
#endif
#ifdef BUG_LATER_TERMS_ADD_UP
#define ACCEPTS(word, slot) (word < 8 && slot <= word)
#else
#define ACCEPTS(word, slot) (word < 8 && slot <= word && TERM(slot) == TERM(word))
#endif

#if defined(BUG_ONLY_NEW_VOTERS_LEAVE)
#define MUST_LEAVE(earlier, term, parent) (earlier == term)
#elif defined(BUG_SKIPS_A_GENERATION)
#define MUST_LEAVE(earlier, term, parent) (earlier == term || earlier == TERM(parent))
#else
#define MUST_LEAVE(earlier, term, parent) (earlier >= TERM(parent))
#endif
#ifdef BUG_ANY_PARENT
#define COVERS(parent, slot) true
#else
#define COVERS(parent, slot) (parent >= slot)
#endif

#ifdef FORKS
#define MAY_ACCEPT(n, slot) (HAS(knowers[slot], n) && COUNT(knowers[slot]) + HOSTILE >= ECHOES)
#define IS_PUBLIC(slot) (slot == 0 || COUNT(knowers[slot]) >= WEAK_QUORUM) /* whose word commits it anywhere */
#else
#define MAY_ACCEPT(n, slot) (chain[slot] != 0 && HAS(VOTERS_OF(TERM(slot)), n))
#endif

/* What the committed streams say. */
byte entered[MEMBERS], accepted[MEMBERS];
byte acceptors[SLOTS + 1];
byte left_with[(TERMS + 1) * MEMBERS];  /* what each had accepted when it left the terms below this one */
byte chain[SLOTS + 1];                  /* as bits; 0 until the slot has a valid proposal */
byte decided, last;                     /* the longest chain that any reader may have found decided, and its end */

byte knowers[SLOTS + 1];  /* the honest voters that know all that the slot's chain names to be committed, and echo it */
byte saved[MEMBERS], orphan[MEMBERS], losses;

hidden byte i, j, leavers, is_valid, shown, able;

inline check() {
  for (i : 1 .. SLOTS) {
    shown = acceptors[i];
#ifdef BUG_COUNTS_UNCOMMITTED
    for (j : 0 .. MEMBERS - 1) { shown = shown | (ACCEPTS(saved[j], i) -> BIT(j) : 0) }
#endif
    if
    :: chain[i] != 0 && COUNT(shown & VOTERS_OF(TERM(i))) >= TO_DECIDE ->
       assert(UP_TO(decided, i) == UP_TO(chain[i], last)); /* AGREEMENT */
       decided = decided | chain[i];
       last = (i > last -> i : last);
#ifdef FORKS
       assert(IS_PUBLIC(i)) /* NO_DEAD_END */
#endif
    :: else
    fi
  }
#ifdef FORKS
  able = 0;
  for (i : HOSTILE .. MEMBERS - 1) { able = able + IS_PUBLIC(accepted[i]) }
  assert(able >= QUORUM) /* NO_DEAD_END */
#else
  skip
#endif
}

inline leave_below(n, term) {
  for (i : entered[n] + 1 .. term) { left_with[i * MEMBERS + n] = accepted[n] }
  entered[n] = (term > entered[n] -> term : entered[n])
}

inline commit(n, word) {
  if
  :: COUNTS(n, word) ->
     j = TERM_OF(word);
     leave_below(n, j);
     for (i : 1 .. SLOTS) { acceptors[i] = acceptors[i] | (ACCEPTS(word, i) -> BIT(n) : 0) }
     accepted[n] = (word < 8 && word > accepted[n] -> word : accepted[n])
  :: else
  fi
}

/* An honest voter reads its own stream, and remembers nothing else. */
inline say(n, word) {
  d_step {
    saved[n] == 0 && (!IS_HONEST(n) || IS_DUE(n, word)) ->
#ifdef LOSSES
    saved[n] = word;
#else
    commit(n, word);
#endif
    check()
  }
}

inline steps(n, slot) {
  if
  :: say(n, slot)
#ifdef FORKS
  :: d_step {
       IS_HONEST(n) && chain[slot] != 0 ->
       for (i : 1 .. SLOTS) { knowers[i] = knowers[i] | (HAS(chain[slot], i) -> BIT(n) : 0) }
       skip
     }
#endif
  fi
}

active [MEMBERS] proctype voter() {
  do
  :: steps(_pid, 1)
  :: steps(_pid, 2)
  :: steps(_pid, 3)
  :: say(_pid, ENTERS_2)
#if TERMS > 2
  :: steps(_pid, 4)
  :: steps(_pid, 5)
  :: say(_pid, ENTERS_3)
#endif
#ifdef LOSSES
  :: d_step { saved[_pid] != 0 -> commit(_pid, saved[_pid]); saved[_pid] = 0; check() }
  :: d_step { saved[_pid] != 0 && losses < LOSSES -> losses++; orphan[_pid] = saved[_pid]; saved[_pid] = 0 }
  :: d_step { orphan[_pid] != 0 && saved[_pid] == 0 -> saved[_pid] = orphan[_pid]; orphan[_pid] = 0; check() }
#endif
#if CHANGES > 0
  :: d_step { /* A removed voter's stream ends, and so has left every term. */
       _pid < CHANGES && entered[_pid] < TERMS ->
#ifdef BUG_REMOVAL_ERASES_WORDS
       accepted[_pid] = 0;
#endif
       leave_below(_pid, TERMS);
       check()
     }
#endif
  od
}

#ifdef BUG_LAST_PROPOSAL_COUNTS
#define IS_FIRST(slot) true
#else
#define IS_FIRST(slot) (chain[slot] == 0)
#endif

/* An invalid opening is as good as none. */
inline open(term, parent) {
  d_step {
    IS_FIRST(2 * term - 1) && (parent == 0 || chain[parent] != 0) ->
    leavers = 0;
    for (i : 0 .. MEMBERS - 1) {
      leavers = leavers | (entered[i] >= term && COVERS(parent, left_with[term * MEMBERS + i]) -> BIT(i) : 0)
    }
    is_valid = true;
    for (i : 1 .. term) { is_valid = is_valid && (!MUST_LEAVE(i, term, parent) || COUNT(leavers & VOTERS_OF(i)) >= TO_OPEN) }
    chain[2 * term - 1] = (is_valid -> chain[parent] | BIT(2 * term - 1) : chain[2 * term - 1]);
    check()
  }
}

inline propose(slot) {
  d_step { chain[slot] == 0 && chain[slot - 1] != 0 -> chain[slot] = chain[slot - 1] | BIT(slot); check() }
}

active proctype proposers() {
  chain[1] = BIT(1);
  do
  :: propose(2)
  :: open(2, 0)
  :: open(2, 1)
  :: open(2, 2)
#if TERMS > 2
  :: propose(4)
  :: open(3, 0)
  :: open(3, 1)
  :: open(3, 2)
  :: open(3, 3)
  :: open(3, 4)
#endif
  od
}
