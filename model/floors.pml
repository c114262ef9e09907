/* The floor of one stream, through crashes, lost disks, a liar and a change of the roster.
 * model/README.md states the rules in words. Two properties:
 *   safety     whoever trims or jumps does so at a true floor: its retention is over, and an honest member
 *              has synced and consumed that very block
 *   no stall   once the faults are over, every honest member gets all that any has, and without a liar trims it
 *
 *   o --- A1 --- A2        A hostile origin has also signed B1, and shows either history to anybody.
 *     \-- B1               An honest origin is member 0.
 *
 * Liars need no process. They have released and signed everything, and keep every signature that was ever
 * made. Until the faults are over they hand any floor to anybody; after that they are silent.
 *
 * Parameters, with -D. Sets are bit masks. Key m is honest member m's, and the others are named below.
 *   HONEST                  how many honest members there are
 *   OLD, NEW                those of the first and the second roster; no NEW, no change
 *   OLD_LIARS, NEW_LIARS    LIAR, if that roster has a hostile member
 *   ROTATES                 this member gets a new key. The second roster retires the old one, and a thief has it
 *   RIVAL                   the origin is one of the liars
 *   BLOCKS                  1 leaves A2 out, which makes the larger networks affordable
 *   WIPES, CRASHES          how many there may be
 *   ONE_AT_A_TIME           each wipe and change waits until nothing else can happen. No governor may be needed
 *   BUG_...                 plants a bug, to show that the rule which it breaks is needed
 */

#define FRESH_KEY 4
#define LIAR 32

#ifndef OLD_LIARS
#define OLD_LIARS 0
#endif
#ifndef NEW_LIARS
#define NEW_LIARS OLD_LIARS
#endif
#ifdef NEW
#define CHANGES 1
#else
#define CHANGES 0
#define NEW OLD
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef CRASHES
#define CRASHES 0
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5))
#define SET_OF(P) (P(0) | (P(1) << 1) | ((HONEST > 2 && P(2 % HONEST)) << 2) | ((HONEST > 3 && P(3 % HONEST)) << 3))

/* Rosters are numbered 0 and 1. */
#define MEMBERS(r) ((1 - (r)) * (OLD) + (r) * (NEW))
#define LIARS(r) ((1 - (r)) * (OLD_LIARS) + (r) * (NEW_LIARS))
#define SIZE(r) COUNT(MEMBERS(r) | LIARS(r))
#ifdef ROTATES
#define KEY_OF(m) ((m) == ROTATES && roster[m] == 1 -> BIT(FRESH_KEY) : BIT(m))
#define KEYS(r) ((MEMBERS(r) | LIARS(r)) ^ ((r) * (BIT(ROTATES) | BIT(FRESH_KEY))))
#define STOLEN (newest * BIT(ROTATES))
#else
#define KEY_OF(m) BIT(m)
#define KEYS(r) (MEMBERS(r) | LIARS(r))
#define STOLEN 0
#endif
#define HOSTILE_KEYS ((OLD_LIARS) | (NEW_LIARS) | STOLEN)

#ifdef BUG_ONE_SIGNATURE
#define QUORUM(r) 1
#else
#define QUORUM(r) 2 /* f + 1 and at least two, among up to six */
#endif
#ifdef BUG_OLD_KEYS_COUNT
#define COUNTS(keys, r) (COUNT(keys) >= QUORUM(r))
#else
#define COUNTS(keys, r) (COUNT((keys) & KEYS(r)) >= QUORUM(r))
#endif

/* A point is 0, A1, A2 or B1. */
#define B1 3
#define HEIGHT(p) ((p) == B1 -> 1 : (p))
#define LEADS_TO(p, q) ((p) == 0 || (p) == (q) || ((p) == 1 && (q) == 2))

typedef Store {
  byte end;
  byte floor;
  byte signatures;
}
Store held[HONEST];   /* what the member's process knows */
Store synced[HONEST]; /* what a crash leaves of that */
byte begin[HONEST];
byte consumed[HONEST];
byte roster[HONEST];

/* Until the faults are over no word or signature is taken back, because they may be on their way or in a liar's hands. */
byte released[4]; /* by point, the members */
byte endorsed[4];  /* by point, the keys */

byte aged; /* the retention of this many blocks is over */
byte newest, wipes, crashes;
bool calm;
byte passed[4]; /* the truth: by point, the members that have ever synced and consumed it */

hidden byte m, keys;

#define IS_MEMBER(m) HAS(MEMBERS(newest), m)
#define IS_TRUE(p) (aged >= HEIGHT(p) && passed[p] != 0)

/* Whether the member may judge a floor. Liars and the thief say that there is no newer roster. */
#if defined(BUG_STALE_ROSTER)
#define IS_CURRENT(m) true
#elif defined(BUG_A_MAJORITY_SAYS_SO)
#define IS_CURRENT(m) (roster[m] == newest || 2 * (1 + COUNT(HOSTILE_KEYS & KEYS(0) & ~BIT(m))) > SIZE(0))
#else
#define IS_CURRENT(m) (roster[m] == newest)
#endif

#ifdef BUG_RELEASES_UNSYNCED
#define RELEASABLE_END(m) held[m].end
#else
#define RELEASABLE_END(m) synced[m].end
#endif
#ifdef BUG_RELEASES_UNCONSUMED
#define RELEASABLE_HEIGHT(m) BLOCKS
#else
#define RELEASABLE_HEIGHT(m) consumed[m]
#endif
#ifdef BUG_RELEASES_A_HEIGHT
#define RELEASES(m, p) (HEIGHT(p) <= HEIGHT(RELEASABLE_END(m)) && HEIGHT(p) <= RELEASABLE_HEIGHT(m))
#else
#define RELEASES(m, p) (LEADS_TO(p, RELEASABLE_END(m)) && HEIGHT(p) <= RELEASABLE_HEIGHT(m))
#endif

inline sync(m) {
  synced[m].end = held[m].end;
  synced[m].floor = held[m].floor;
  synced[m].signatures = held[m].signatures
}

inline pass(m, p) {
  passed[p] = passed[p] | ((LEADS_TO(p, synced[m].end) && HEIGHT(p) <= consumed[m]) << m);
  released[p] = released[p] | (RELEASES(m, p) << m)
}

/* Ends each step of a member. Releasing as early as it may allows the most. */
inline note(m) {
#if CRASHES == 0
  sync(m);
#endif
  pass(m, 1); pass(m, 2); pass(m, B1)
}

#ifdef BUG_NO_OWN_SIGNATURE
#define OWN_SIGNATURE(m) 0
#else
#define OWN_SIGNATURE(m) KEY_OF(m)
#endif

inline store_floor(m, point, signers) {
  held[m].signatures = (signers) | OWN_SIGNATURE(m);
  held[m].floor = point;
  endorsed[point] = endorsed[point] | OWN_SIGNATURE(m);
  note(m)
}

/* It contradicts the member's chain: a fork, which stops the stream and is reported. */
#define FORKS(m, p) (HEIGHT(p) <= HEIGHT(held[m].end) && !LEADS_TO(p, held[m].end))
#define WANTS(m, p, signers) \
  (HEIGHT(p) > HEIGHT(held[m].floor) && IS_CURRENT(m) && COUNTS(signers, roster[m]) && !FORKS(m, p))

#define HOLDS_FLOOR(k, p) (IS_MEMBER(k) && synced[k].floor == (p))
#define SIGNATURE_ON(k, p) ((k) < HONEST && HOLDS_FLOOR((k) % HONEST, p) -> OWN_SIGNATURE((k) % HONEST) : 0)
#define HOLDERS_SIGNATURES(p) (SIGNATURE_ON(0, p) | SIGNATURE_ON(1, p) | SIGNATURE_ON(2, p) | SIGNATURE_ON(3, p))
#define MERGED(k) (synced[k].signatures | HOLDERS_SIGNATURES(synced[k].floor))

#define ARE_ALL(set, r) (((set) & MEMBERS(r)) == MEMBERS(r) && (LIARS(r) == 0 || !calm))
#ifdef BUG_SIGNS_WITHIN_RETENTION
#define IS_OLD(p) true
#else
#define IS_OLD(p) (aged >= HEIGHT(p))
#endif
#define MAY_SIGN(m, p) \
  (!(endorsed[p] & KEY_OF(m)) && (RELEASES(m, p) && IS_OLD(p) || \
                                  synced[m].floor == (p) && OWN_SIGNATURE(m) != 0))

#ifdef BUG_TRIMS_BEFORE_STORING
#define FLOOR_OF(m) held[m].floor
#else
#define FLOOR_OF(m) synced[m].floor
#endif

#define FROM_PEER(k) \
  :: d_step { IS_MEMBER(self) && IS_MEMBER(k) && held[k].end != B1 && held[self].end < held[k].end && \
              begin[k] <= held[self].end -> held[self].end++; note(self) } \
  :: d_step { IS_MEMBER(self) && IS_MEMBER(k) && WANTS(self, synced[k].floor, MERGED(k)) -> \
              keys = (COUNTS(synced[k].signatures, roster[self]) -> synced[k].signatures : MERGED(k)); \
              store_floor(self, synced[k].floor, keys) }

/* A liar hands over as few honest signatures as will do, so that the floor is as frail as can be. */
#define FROM_LIAR(point, signers) \
  :: d_step { IS_MEMBER(self) && !calm && HOSTILE_KEYS != 0 && HEIGHT(point) <= BLOCKS && \
              WANTS(self, point, HOSTILE_KEYS | (endorsed[point] & (signers))) -> \
              keys = HOSTILE_KEYS | (endorsed[point] & (signers)); store_floor(self, point, keys) }

#define AT_POINT(point) \
  :: d_step { IS_MEMBER(self) && MAY_SIGN(self, point) -> endorsed[point] = endorsed[point] | KEY_OF(self) } \
  FROM_LIAR(point, 1) FROM_LIAR(point, 2) FROM_LIAR(point, 4) FROM_LIAR(point, 8 | BIT(FRESH_KEY))

/* The origin collects the signatures, and does so again for a floor that has stopped counting. */
#ifdef BUG_PROPOSES_ONLY_ONCE
#define RENEWS(point) false
#else
#define RENEWS(point) \
  (held[0].floor == (point) && !COUNTS(held[0].signatures, roster[0]) && COUNTS(endorsed[point], roster[0]))
#endif
#define AS_ORIGIN(point) \
  :: d_step { self == 0 && IS_MEMBER(0) && \
              (WANTS(0, point, endorsed[point]) && ARE_ALL(released[point], roster[0]) || RENEWS(point)) -> \
              keys = endorsed[point]; store_floor(0, point, keys) }

active [HONEST] proctype member() {
#define self _pid
end:
  do
  FROM_PEER(0)
  FROM_PEER(1)
#if HONEST > 2
  FROM_PEER(2)
#endif
#if HONEST > 3
  FROM_PEER(3)
#endif
  AT_POINT(1)
  AT_POINT(2)
#ifdef RIVAL
  AT_POINT(B1)
  :: d_step { IS_MEMBER(self) && !calm && held[self].end < BLOCKS -> held[self].end++; note(self) }
  :: d_step { IS_MEMBER(self) && !calm && held[self].end == 0 && held[self].floor == 0 -> held[self].end = B1; note(self) }
#else
  AS_ORIGIN(1)
  AS_ORIGIN(2)
#endif
  :: d_step { held[self].end != synced[self].end || held[self].floor != synced[self].floor ||
              held[self].signatures != synced[self].signatures -> sync(self); note(self) }
  :: d_step { IS_MEMBER(self) && consumed[self] < HEIGHT(held[self].end) -> consumed[self]++; note(self) }
  :: d_step { IS_MEMBER(self) && roster[self] < newest -> roster[self] = newest }
#ifndef BUG_MERGES_ONLY_WHEN_ASKED
  /* A holder whose floor has stopped counting collects the other holders' signatures. */
  :: d_step { IS_MEMBER(self) && held[self].floor != 0 && !COUNTS(held[self].signatures, roster[self]) &&
              (HOLDERS_SIGNATURES(held[self].floor) & ~held[self].signatures) != 0 ->
              held[self].signatures = held[self].signatures | HOLDERS_SIGNATURES(held[self].floor); note(self) }
#endif
  /* A trim. */
  :: d_step { IS_MEMBER(self) && begin[self] < HEIGHT(FLOOR_OF(self)) && LEADS_TO(FLOOR_OF(self), held[self].end) &&
              consumed[self] >= HEIGHT(FLOOR_OF(self)) ->
              assert(IS_TRUE(FLOOR_OF(self))); begin[self] = HEIGHT(FLOOR_OF(self)) }
  /* A jump. A gap may come too slowly at any time, so it waits for nothing else. */
  :: d_step { IS_MEMBER(self) && HEIGHT(held[self].end) < HEIGHT(FLOOR_OF(self)) ->
              assert(IS_TRUE(FLOOR_OF(self)));
              held[self].end = FLOOR_OF(self); synced[self].end = held[self].end;
              begin[self] = HEIGHT(held[self].end); consumed[self] = begin[self]; note(self) }
  od
}

/* Progress must not depend on what members could say once, and cannot say now. */
inline lose_old_words() {
  d_step {
    for (m : 1 .. 3) { released[m] = 0; endorsed[m] = 0 };
    for (m : 0 .. HONEST - 1) { note(m) };
    skip
  }
}

#ifdef ONE_AT_A_TIME
#define IS_DUE (!calm && timeout)
#define AFTERWARDS lose_old_words()
#else
#define IS_DUE (!calm)
#define AFTERWARDS skip
#endif

/* A wiped member falls back on the first roster that had it. */
#define STRIKE(k) \
  :: atomic { IS_DUE && IS_MEMBER(k) && wipes < WIPES -> \
              wipes++; held[k].end = 0; held[k].floor = 0; held[k].signatures = 0; sync(k); \
              begin[k] = 0; consumed[k] = 0; roster[k] = 1 - HAS(OLD, k); AFTERWARDS } \
  :: d_step { !calm && crashes < CRASHES -> \
              crashes++; held[k].end = synced[k].end; held[k].floor = synced[k].floor; \
              held[k].signatures = synced[k].signatures }

/* Whether the first block that the member lacks is still anywhere, or a floor above it that counts. */
#define CAN_HELP(k) (IS_MEMBER(k) && held[k].end > held[m].end && \
                     (begin[k] <= held[m].end || COUNTS(MERGED(k), newest)))
#define IS_AHEAD(k) (IS_MEMBER(k) && held[k].end > held[m].end)
#define HAS_FORKED(k) (held[k].end == B1)
#define IS_BEHIND(k) (IS_MEMBER(k) && held[k].end < held[m].end)

inline judge_progress() {
  for (m : 0 .. HONEST - 1) {
    if
    :: IS_MEMBER(m) && SET_OF(HAS_FORKED) == 0 ->
#if CHANGES == 0 || defined(ONE_AT_A_TIME)
       assert(SET_OF(IS_AHEAD) == 0);
#else
       assert(SET_OF(CAN_HELP) == 0);
#endif
#ifndef RIVAL
       assert(begin[m] == held[m].end || LIARS(newest) != 0 || !IS_MEMBER(0) || SET_OF(IS_AHEAD) != 0 ||
              SET_OF(IS_BEHIND) != 0)
#endif
    :: else
    fi
  }
}

active proctype world() {
  d_step {
    for (m : 0 .. HONEST - 1) { roster[m] = 1 - HAS(OLD, m) };
#ifndef RIVAL
    held[0].end = BLOCKS; sync(0);
#endif
    skip
  }
  do
  STRIKE(0)
  STRIKE(1)
#if HONEST > 2
  STRIKE(2)
#endif
#if HONEST > 3
  STRIKE(3)
#endif
  :: atomic { IS_DUE && newest < CHANGES -> newest++ }
  :: d_step { aged < BLOCKS -> aged++ }
  :: atomic { IS_DUE -> calm = true; lose_old_words() }
  :: atomic { calm && timeout -> d_step { judge_progress(); skip }; break }
  od
}
