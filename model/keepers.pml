/* Who keeps the blocks of one stream that some member has not released. model/README.md states the rules.
 * Three properties:
 *   copies     once a member has erased a block that another has not released, KEEPERS members hold it, less
 *              one for each liar and each lost disk
 *   no skip    a member skips only what it has released, on this disk or on one that it has lost
 *   no stall   once nothing more can happen, only keepers hold a block that all but an absent member have released
 *
 * A member's number is its rank, so 0 is the origin. Words are read when they are needed, or from `said`, which
 * is the most that each member has ever said. A liar says that it has released and keeps all, holds nothing, and
 * has a certified floor at every block that an honest member has released.
 *
 * Parameters, with -D:
 *   MEMBERS, KEEPERS, BLOCKS
 *   LIAR, ABSENT     the rank of one; the absent member has nothing, and does nothing
 *   WIPES            how many disks may be lost
 *   BUG_...          plants a bug, to show that the rule which it breaks is needed
 */

#ifndef LIAR
#define LIAR 9
#endif
#ifndef ABSENT
#define ABSENT 9
#endif
#ifndef WIPES
#define WIPES 0
#endif

byte begin[MEMBERS], end[MEMBERS], released[MEMBERS], floor[MEMBERS];
byte said[MEMBERS];          /* the end up to which it has said that it keeps */
byte ever_released[MEMBERS]; /* the truth */
bool in_doubt[MEMBERS];
byte wipes;
hidden byte m;

#define OF(P, k, a, b) ((k) < MEMBERS && P((k) % MEMBERS, a, b))
#define COUNT(P, a, b) (OF(P, 0, a, b) + OF(P, 1, a, b) + OF(P, 2, a, b) + OF(P, 3, a, b) + OF(P, 4, a, b))

#ifdef BUG_ANY_RANK
#define IS_ABOVE(k, self) ((k) != (self) && (k) != ABSENT)
#else
#define IS_ABOVE(k, self) ((k) < (self) && (k) != ABSENT)
#endif
#ifdef BUG_ONE_KEEPER
#define ENOUGH 1
#else
#define ENOUGH KEEPERS
#endif
#ifdef BUG_FORGETS_THE_ABSENT
#define SAYS_RELEASED(k, self, block) ((k) == LIAR || (k) == ABSENT || released[k] >= (block))
#else
#define SAYS_RELEASED(k, self, block) ((k) == LIAR || released[k] >= (block))
#endif
#define SAYS_KEPT(k, self, block) (IS_ABOVE(k, self) && ((k) == LIAR || said[k] >= (block)))
#define SAYS_TAKEN(k, self, block) (IS_ABOVE(k, self) && ((k) == LIAR || floor[k] >= (block)))
#define HAS_RELEASED(k, self, block) ((k) == LIAR || ever_released[k] >= (block))
#define HOLDS(k, self, block) (begin[k] < (block) && (block) <= end[k])
#define NAMES(k, self, block) (floor[k] == (block) || ((self) == 0 || LIAR < MEMBERS) && ever_released[k] >= (block))
#define IS_ASKED(k, self) ((k) != (self) && (k) != ABSENT && (k) - ((k) > (self)) - ((k) > ABSENT) < KEEPERS)
/* One that objects and supplies nothing is passed over. */
#define OBJECTS(k, self, block) \
  (IS_ASKED(k, self) && (k) != LIAR && floor[k] < (block) && \
   (HOLDS(k, self, end[self] + 1) || floor[k] > end[self] || end[self] >= (block)))

#define ALL_RELEASED(self, block) (COUNT(SAYS_RELEASED, self, block) == MEMBERS)
#ifdef BUG_TRUSTS_THE_ORIGIN
#define CONFIRMED(self, block) ((self) != 0 || ALL_RELEASED(self, block))
#else
#define CONFIRMED(self, block) (ALL_RELEASED(self, block) || COUNT(SAYS_TAKEN, self, block) >= ENOUGH)
#endif
#if defined(BUG_SKIPS_UNASKED)
#define MAY_SKIP(self, block) in_doubt[self]
#elif defined(BUG_ALWAYS_IN_DOUBT)
#define MAY_SKIP(self, block) (COUNT(OBJECTS, self, block) == 0)
#else
#define MAY_SKIP(self, block) (in_doubt[self] && COUNT(OBJECTS, self, block) == 0)
#endif

#define IS_SAFE(block) \
  (COUNT(HAS_RELEASED, 0, block) == MEMBERS || COUNT(HOLDS, 0, block) + (LIAR < MEMBERS) + wipes >= KEEPERS)
/* Beside a liar, a member that has lost its disk may also skip a block that no keeper holds. */
#define KEEPER_HOLDS(k, self, block) (IS_ASKED(k, self) && HOLDS(k, self, block) && floor[k] < (block))
#define IS_EXCUSED(self) (in_doubt[self] && LIAR < MEMBERS && COUNT(KEEPER_HOLDS, self, end[self] + 1) == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define TAKES_FLOOR(block) \
  :: d_step { floor[self] < block && block <= BLOCKS && COUNT(NAMES, self, block) > 0 && \
              (released[self] >= block && CONFIRMED(self, block) || MAY_SKIP(self, block)) && \
              (self != 0 || ALL_RELEASED(self, block) || COUNT(HAS_TAKEN, self, block) > 0) -> \
              assert(end[self] >= block || ever_released[self] >= block || IS_EXCUSED(self)); \
              floor[self] = block; \
              begin[self] = (end[self] < block -> block : begin[self]); \
              end[self] = MAX(end[self], block); \
              said[self] = MAX(said[self], block); \
              released[self] = MAX(released[self], block); \
              ever_released[self] = MAX(ever_released[self], block) }
#define HAS_TAKEN(k, self, block) (floor[k] == (block))

active [MEMBERS] proctype member() {
#define self _pid
  self != LIAR && self != ABSENT;
  do
  :: d_step { end[self] < BLOCKS && (COUNT(HOLDS, self, end[self] + 1) > 0 || LIAR == 0 || self == 0 && !in_doubt[0]) ->
              end[self]++; said[self] = MAX(said[self], end[self]) }
  :: d_step { released[self] < end[self] ->
              released[self]++; ever_released[self] = MAX(ever_released[self], released[self]) }
  TAKES_FLOOR(1)
  TAKES_FLOOR(2)
  :: d_step { begin[self] < released[self] &&
              (begin[self] < floor[self] || COUNT(SAYS_KEPT, self, begin[self] + 1) >= ENOUGH) ->
              begin[self]++; assert(IS_SAFE(begin[self])) }
  :: d_step { wipes < WIPES ->
              wipes++; begin[self] = 0; end[self] = 0; released[self] = 0; floor[self] = 0; in_doubt[self] = true }
  od
}

active proctype judge() {
  timeout;
  d_step {
    for (m : 0 .. MEMBERS - 1) {
      assert(m == LIAR || m == ABSENT || end[m] == BLOCKS || (LIAR < MEMBERS) + wipes >= KEEPERS || in_doubt[0]);
      assert(m == LIAR || begin[m] == end[m] || ABSENT < MEMBERS && m - (m > ABSENT) < KEEPERS || wipes > 0)
    };
    skip
  }
}
