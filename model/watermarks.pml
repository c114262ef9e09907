/* Trimming by lasting watermarks, for one stream.
 * model/README.md states the rules. Four properties:
 *   needed     nobody erases or skips a block that a member or its consumer needs, unless the governors
 *              have suspended or removed that member, or the block is past their longest lag
 *   retention  nor one whose retention is not over
 *   evidence   nor a committed block of a lost history
 *   progress   once the faults are over, the members are away in turn, so that they are never all there.
 *              A turn ends when nothing more can happen. After ROUNDS turns each, all have erased everything
 *
 * Member 0 is the origin, and the first VOTERS vote. What is signed can be read by all from then on. During
 * the faults, a member that is away is one that takes no step. A liar holds nothing, and has signed every
 * watermark. It also signs every vote, floor and certificate until the faults are over, and then none.
 *
 * Parameters, with -D:
 *   MEMBERS, VOTERS, BLOCKS, ROUNDS
 *   CRASHES, WIPES   how often a member loses an unsynced block, or comes back on an old or empty disk
 *   REWINDS          how often the reader's consumer goes back, or a new one begins
 *   LAG              the governors have signed a longest lag
 *   STUCK            the reader's consumer has stopped for good
 * These each name one member:
 *   READER           has a named consumer
 *   LIAR, DEAD       the dead one stops for good at some point
 *   CRAMPED          has room for one block
 *   ASTRAY           begins with BLOCKS committed blocks of a history that the stream has lost
 *   SUSPENDED, REMOVED, ADMITTED   by the governors, at some point. A reinstatement is like an admission
 *   BUG_...          plants a bug, to show that the rule which it breaks is needed
 */

#define NOBODY 9
#ifndef VOTERS
#define VOTERS MEMBERS
#endif
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef CRASHES
#define CRASHES 0
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef REWINDS
#define REWINDS 0
#endif
#ifndef LAG
#define LAG 0
#endif
#ifndef STUCK
#define STUCK 0
#endif
#ifndef READER
#define READER NOBODY
#endif
#ifndef LIAR
#define LIAR NOBODY
#endif
#ifndef DEAD
#define DEAD NOBODY
#endif
#ifndef CRAMPED
#define CRAMPED NOBODY
#endif
#ifndef ASTRAY
#define ASTRAY NOBODY
#endif
#ifndef SUSPENDED
#define SUSPENDED NOBODY
#endif
#ifndef REMOVED
#define REMOVED NOBODY
#endif
#ifndef ADMITTED
#define ADMITTED NOBODY
#endif

/* A height and a history stand for a hash. */
typedef Word { byte height; bool is_astray };

byte begin[MEMBERS], end[MEMBERS]; /* the copy, as far as it is synced */
bool is_astray[MEMBERS], has_unsynced[MEMBERS];
Word watermark[MEMBERS], floor[MEMBERS];
bool knows_admission[MEMBERS], names_admission[MEMBERS]; /* the member; its watermark */
byte done[MEMBERS];        /* the truth: it needs no true block up to here */
byte passed, announced;    /* on the reader's disk: its consumer's position, and the least hold that it grants */
byte announced_at_quorum;
byte committed, ripe, overdue; /* the last two: past the retention, and past the longest lag too */
bool is_ordered, is_calm;      /* the suspension or removal is in force; the faults are over */
byte away = NOBODY, turn, crashes, wipes, rewinds;

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define OF(P, k, a, b) ((k) < MEMBERS && P((k) % MEMBERS, a, b))
#define COUNT(P, a, b) (OF(P, 0, a, b) + OF(P, 1, a, b) + OF(P, 2, a, b) + OF(P, 3, a, b) + OF(P, 4, a, b))

#define IS_ADMITTED knows_admission[0]
#define IS_MEMBER(k) (!((k) == REMOVED && is_ordered) && ((k) != ADMITTED || IS_ADMITTED))
#define IS_UP(k) (IS_MEMBER(k) && (k) != LIAR && (k) != away && !((k) == DEAD && is_calm))
#define IS_VOTER(k) ((k) < VOTERS && IS_MEMBER(k))
#define LIES(k) ((k) == LIAR && !is_calm)
#define QUORUM ((2 * (VOTERS - (REMOVED < VOTERS && is_ordered)) + 2) / 3)
#define IS_CLOSED (REMOVED == 0 && is_ordered)
#ifdef BUG_ONE_SIGNATURE
#define WEAK_QUORUM 1
#else
#define WEAK_QUORUM 2
#endif

#define HOLDS(k, self, block) (IS_UP(k) && !is_astray[k] && begin[k] < (block) && (block) <= end[k])
#define HAS_TIP(k, self, block) (IS_UP(k) && !is_astray[k] && begin[k] <= (block) && (block) <= end[k])
#define VOTES(k, self, block) (IS_VOTER(k) && (LIES(k) || IS_UP(k) && !is_astray[k] && end[k] >= (block)))
#define ANSWERS(k, self, block) (IS_VOTER(k) && (LIES(k) || IS_UP(k)))
#define IS_ON_COPY(word, self) (word.is_astray == is_astray[self] && word.height <= end[self])

/* Rule 1: what a member no longer needs. */
#ifdef BUG_UNSYNCED
#define STORED(k) (end[k] + has_unsynced[k])
#else
#define STORED(k) end[k]
#endif
#define COMMITTED_AT(k) (is_astray[k] -> BLOCKS : committed)
#define RIPE_AT(k) MIN(STORED(k), MIN(COMMITTED_AT(k), ripe))
#define PASSED_AT(k) ((k) == READER -> passed : BLOCKS)
#ifdef BUG_IGNORES_CONSUMERS
#define UNNEEDED(k) RIPE_AT(k)
#else
#define UNNEEDED(k) MIN(RIPE_AT(k), PASSED_AT(k))
#endif

/* Rule 2. Only the reader grants holds, so the others' announcements are left out. */
#if defined(BUG_UNANNOUNCED)
#define WATERMARK(k) ((k) == READER -> MIN(announced, UNNEEDED(k)) : UNNEEDED(k))
#elif defined(BUG_SIGNS_WHAT_IT_ANNOUNCED)
#define WATERMARK(k) ((k) == READER -> MIN(announced_at_quorum, end[k]) : UNNEEDED(k))
#else
#define WATERMARK(k) ((k) == READER -> MIN(announced_at_quorum, UNNEEDED(k)) : UNNEEDED(k))
#endif

/* Rule 3: what a voter signs. */
#if defined(BUG_WATERMARK_IS_A_HEIGHT)
#define COUNTS(k, self) true
#elif defined(BUG_BELIEVES_WHAT_IS_AHEAD)
#define COUNTS(k, self) (IS_ON_COPY(watermark[k], self) || watermark[k].height > end[self])
#elif defined(BUG_WATERMARKS_LAPSE)
#define COUNTS(k, self) (IS_ON_COPY(watermark[k], self) && (k) != away)
#elif defined(BUG_STALE_ROSTER)
#define COUNTS(k, self) IS_ON_COPY(watermark[k], self)
#else
#define COUNTS(k, self) (IS_ON_COPY(watermark[k], self) && (knows_admission[self] || !names_admission[k]))
#endif
#define IS_EXCUSED(k) (((k) == SUSPENDED || (k) == REMOVED) && is_ordered)
#ifdef BUG_FORGETS_THE_ABSENT
#define IS_AWAITED(k, self) (IS_UP(k) && !IS_EXCUSED(k))
#else
#define IS_AWAITED(k, self) ((k) != LIAR && !IS_EXCUSED(k) && ((k) != ADMITTED || knows_admission[self]))
#endif
#define HOLDS_BACK(k, self, block) (IS_AWAITED(k, self) && !(watermark[k].height >= (block) && COUNTS(k, self)))
#if defined(BUG_LAG_IS_THE_RETENTION)
#define IS_OVERDUE(block) (LAG && (block) <= ripe)
#elif defined(BUG_NO_LAG)
#define IS_OVERDUE(block) false
#else
#define IS_OVERDUE(block) ((block) <= overdue)
#endif
#if defined(BUG_VOTER_AWAITS_ITS_CONSUMER)
#define SIGNABLE(self) UNNEEDED(self)
#elif defined(BUG_ORIGIN_PROPOSES)
#define SIGNABLE(self) (IS_UP(0) -> RIPE_AT(self) : 0)
#else
#define SIGNABLE(self) RIPE_AT(self)
#endif
#define MAY_SIGN(self, block) \
  (begin[self] <= (block) && (block) <= SIGNABLE(self) && (COUNT(HOLDS_BACK, self, block) == 0 || IS_OVERDUE(block)))

/* Rule 4: what anybody erases or skips. */
#if defined(BUG_FLOOR_IS_A_HEIGHT)
#define FITS(word, self) true
#elif defined(BUG_DOUBTS_A_FLOOR_AHEAD)
#define FITS(word, self) (IS_ON_COPY(word, self) || begin[self] == end[self])
#else
#define FITS(word, self) (IS_ON_COPY(word, self) || word.height > end[self])
#endif
#define FREES(k, self, block) (IS_VOTER(k) && (LIES(k) || floor[k].height >= (block) && FITS(floor[k], self)))
#ifdef BUG_JUDGES_ALONE
#define IS_FREE(self, block) MAY_SIGN(self, block)
#else
#define IS_FREE(self, block) (COUNT(FREES, self, block) >= WEAK_QUORUM)
#endif
#define NAMES(word, block) (word.height == (block) && !word.is_astray)
#define CERTIFIES(k, self, block) (IS_VOTER(k) && (LIES(k) || HAS_TIP(k, self, block) || NAMES(floor[k], block)))
#define IS_CERTIFIED(self, block) (COUNT(CERTIFIES, self, block) >= WEAK_QUORUM || NAMES(floor[self], block))
#if defined(BUG_SKIPS_TO_ANY_CHECKPOINT)
#define MAY_SKIP(self, block) ((block) <= committed)
#elif defined(BUG_SKIPS_TO_ITS_WATERMARK)
#define MAY_SKIP(self, block) ((block) <= watermark[self].height && !watermark[self].is_astray)
#else
#define MAY_SKIP(self, block) IS_FREE(self, block)
#endif
#ifdef BUG_TRIMS_PAST_ITS_CONSUMER
#define HAS_READ(self, block) true
#else
#define HAS_READ(self, block) (PASSED_AT(self) >= (block))
#endif

#define NEEDS(k, self, block) (IS_MEMBER(k) && (k) != LIAR && !IS_EXCUSED(k) && done[k] < (block))

#define self _pid

#define SIGN(word, block) word.height = block; word.is_astray = is_astray[self]

/* Rule 5 is at its end. */
inline begin_at(block) {
  assert(COUNT(NEEDS, self, block) == 0 || block <= overdue); /* needed */
  assert(block <= ripe);                                       /* retention */
  assert(!is_astray[self]);                                    /* evidence */
  begin[self] = block;
#ifndef BUG_DOES_NOT_REPEAT_A_FLOOR
  if
  :: self < VOTERS && floor[self].height < block -> SIGN(floor[self], block)
  :: else
  fi
#endif
}

/* The disk is empty, or a backup. That may be from before the consumer began or went back. */
inline go_back_to(block) {
  wipes++;
  begin[self] = 0; end[self] = block; is_astray[self] = false; has_unsynced[self] = false;
  if
  :: self == READER ->
#ifdef BUG_TRUSTS_AN_OLD_DISK
     passed = BLOCKS;
#else
     passed = 0;
#endif
     announced = announced_at_quorum
  :: else
  fi
}

inline store_block() {
  end[self]++;
  has_unsynced[self] = false;
  done[self] = (self == READER -> done[self] : MAX(done[self], end[self]))
}

#define CAN_FETCH(self) \
  (!is_astray[self] && end[self] < BLOCKS && !has_unsynced[self] && (self != CRAMPED || begin[self] == end[self]) && \
   (COUNT(HOLDS, self, end[self] + 1) > 0 || end[self] >= committed && (IS_UP(0) || LIAR == 0)))

#define STEP(guard) :: d_step { IS_UP(self) && guard ->

#define STEPS_AT(block) \
  STEP(self < VOTERS && (floor[self].height < block || floor[self].is_astray != is_astray[self]) && MAY_SIGN(self, block)) \
    SIGN(floor[self], block) } \
  STEP(begin[self] < block && block <= end[self] && HAS_READ(self, block) && IS_FREE(self, block)) \
    assert(self != READER || done[self] >= block || is_astray[self]); begin_at(block) } \
  STEP(!is_astray[self] && end[self] < block && (begin[self] == end[self] || HAS_READ(self, end[self])) && \
       MAY_SKIP(self, block) && COUNT(HAS_TIP, self, block) > 0 && IS_CERTIFIED(self, block)) \
    begin_at(block); end[self] = block; has_unsynced[self] = false; done[self] = MAX(done[self], block) } \
  STEP(!is_calm && wipes < WIPES && block - 1 <= end[self] && (block == 1 || !is_astray[self] && self != CRAMPED)) \
    go_back_to(block - 1) }

active [MEMBERS] proctype member() {
  turn > 0;
  do
  STEP(CAN_FETCH(self)) if :: crashes < CRASHES -> has_unsynced[self] = true :: else -> store_block() fi }
  STEP(has_unsynced[self]) store_block() }
  STEP(has_unsynced[self] && !is_calm && crashes < CRASHES) crashes++; has_unsynced[self] = false }
  STEP(!IS_CLOSED && committed < BLOCKS && COUNT(VOTES, self, committed + 1) >= QUORUM) committed++ }
  STEP(IS_ADMITTED && !knows_admission[self]) knows_admission[self] = true }

  STEP(self == READER && !STUCK && !is_astray[self] && done[self] < MIN(end[self], committed)) done[self]++ }
  STEP(self == READER && !is_astray[self] && passed < done[self]) passed = done[self] }
  STEP(self == READER && !is_calm && rewinds < REWINDS && done[self] > MAX(announced, begin[self]))
    rewinds++; done[self]--; passed = MIN(passed, done[self]) }
  STEP(self == READER && announced < UNNEEDED(self)) announced++ }
  STEP(self == READER && announced_at_quorum < announced && COUNT(ANSWERS, self, 0) >= QUORUM)
    announced_at_quorum = announced }

  STEP(WATERMARK(self) > (watermark[self].is_astray == is_astray[self] -> watermark[self].height : 0))
    SIGN(watermark[self], WATERMARK(self)); names_admission[self] = knows_admission[self] }
  STEPS_AT(1)
#if BLOCKS > 1
  STEPS_AT(2)
#endif
  od
}

#define HAS_ORDER (SUSPENDED != NOBODY || REMOVED != NOBODY)
/* Beside a liar or a dead voter, or between two, an absence would leave no quorum. */
#define TAKES_TURNS (LIAR == NOBODY && DEAD >= VOTERS && VOTERS > 2)
/* These never catch up. Without an order or a longest lag, they rightly hold all others back. */
#define IS_LOST(k, self, block) ((k) == DEAD || is_astray[k] || STUCK && (k) == READER)
#define HOLDS_FOR_GOOD(k, self, block) (IS_LOST(k, self, block) && !IS_EXCUSED(k) && !LAG)
#define IS_THROUGH(k) (begin[k] == committed && (committed == BLOCKS || !IS_MEMBER(0) || DEAD == 0))

/* Rule 6. It is owed what is within the retention when member 0, which must not be suspended, learns of it. */
inline admit(newcomer) {
  IS_ADMITTED = true;
  knows_admission[newcomer] = true;
  done[newcomer] = ripe;
#ifndef BUG_NEWCOMER_GRANTS_ANY_HOLD
  announced = (ADMITTED == READER -> ripe : announced);
#endif
#ifndef BUG_NEWCOMER_DOES_NOT_ANNOUNCE
  announced_at_quorum = (ADMITTED == READER -> announced : announced_at_quorum)
#endif
}

active proctype world() {
  byte m;
  d_step {
    if
    :: ASTRAY != NOBODY ->
       is_astray[ASTRAY % MEMBERS] = true; end[ASTRAY % MEMBERS] = BLOCKS; passed = (ASTRAY == READER -> BLOCKS : 0)
    :: else
    fi;
    turn = 1
  };
  do
  :: d_step { ripe < BLOCKS -> ripe++ }
  :: d_step { LAG && overdue < ripe -> overdue++ }
  :: d_step { HAS_ORDER && !is_ordered -> is_ordered = true }
  :: d_step { ADMITTED != NOBODY && !IS_ADMITTED -> admit(ADMITTED % MEMBERS) }
  :: d_step { ripe == BLOCKS && is_ordered == HAS_ORDER && IS_ADMITTED == (ADMITTED != NOBODY) ->
              is_calm = true; crashes = CRASHES; wipes = WIPES; rewinds = REWINDS; overdue = LAG * BLOCKS;
              away = (TAKES_TURNS -> 0 : NOBODY) };
     break
  od;
  do
  :: timeout ->
     if
     :: d_step { TAKES_TURNS && turn < ROUNDS * MEMBERS -> away = turn % MEMBERS; turn++ }
     :: else -> break
     fi
  od;
  atomic {
    for (m : 0 .. MEMBERS - 1) { /* progress */
      assert(IS_THROUGH(m) || !IS_MEMBER(m) || m == LIAR || IS_LOST(m, 0, 0) || COUNT(HOLDS_FOR_GOOD, 0, 0) > 0)
    }
  }
}
