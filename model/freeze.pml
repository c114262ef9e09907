/* How a roster takes effect at one place in a stream: the voters freeze it, and agree on a boundary.
 * README.md states the rules.
 *
 * The origin is hostile. It has signed blocks 1, 2 and 3 in epoch 1. Block 2 has a batch that the new roster revokes.
 * It opens epochs 2 and 3 with blocks 4 and 5, whenever and wherever a quorum's promises let it.
 *
 *      0 --- 1 --- 2
 *             \
 *              3
 *
 * The properties:
 *   AGREEMENT  all that is committed lies on one chain
 *   REVOKED    block 2 is committed only if the boundary admits it, so a node that comes later judges it alike
 *
 * Parameters, with -D:
 *   HONEST   3 or 4 honest voters
 *   HOSTILE  how many hostile ones there are besides. They vote for all, and report an empty stream
 *   LOSSES   how many times an honest voter loses its disk. It catches up in one step: see catch_up.pml
 *   EPOCHS   the last that the origin may open, from 1 to 3
 *   BUG_...  breaks a rule
 */

#ifndef HOSTILE
#define HOSTILE 0
#endif
#ifndef LOSSES
#define LOSSES 0
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3))
#define V (HONEST + HOSTILE)
#define QUORUM ((2 * V + 2) / 3)
#define IS_QUORUM(honest) (COUNT(honest) + HOSTILE >= QUORUM)

#define NONE 6
#define REVOKED_BLOCK 2
#define EPOCH(b) (b <= 3 -> 1 : b - 2)
#define EXISTS(b) (chain[b] != 0)
#define COVERS(a, b) (b != NONE && (HAS(chain[a], b) || EPOCH(a) > EPOCH(b)))
#define COVERED(b, tips) (COVERS(b, tips[0]) | COVERS(b, tips[1]) << 1 | COVERS(b, tips[2]) << 2 | COVERS(b, tips[3]) << 3)
#define HEIGHT(b) (COUNT(chain[b] >> 1) + HAS(chain[b], 5))

#define IS_ADMITTED(b) (boundary == NONE || !HAS(chain[b], REVOKED_BLOCK) || boundary >= HEIGHT(REVOKED_BLOCK))
#ifdef BUG_OLD_ROSTER_JUDGES_ON
#define IS_TAKEN(b) true
#else
#define IS_TAKEN(b) IS_ADMITTED(b)
#endif

#if defined(BUG_DROPS_ALL_AFTER_THE_BOUNDARY)
#define SWEPT(b) (boundary > 0 -> 1 : 0)
#elif defined(BUG_NO_SWEEP)
#define SWEPT(b) b
#else
#define SWEPT(b) (REVOKED_BLOCK - 1)
#endif

#ifdef BUG_VOTES_ON
#define IS_FROZEN(v) false
#else
#define IS_FROZEN(v) HAS(holds_roster & ~knows_boundary, v)
#endif

#ifdef BUG_AGREES_BEFORE_A_QUORUM_HAS_THE_ROSTER
#define MAY_AGREE(v) HAS(holds_roster, v)
#else
#define MAY_AGREE(v) (HAS(holds_roster, v) && IS_QUORUM(holds_roster))
#endif

#ifdef BUG_AGREES_BELOW_ITS_VOTE
#define LEAST(v) 0
#else
#define LEAST(v) least[v]
#endif

byte chain[NONE + 1] = {1, 3, 7, 11, 0, 0, 0}; /* a block and its ancestors */
byte tip[4], promised[4];
byte least[4]; /* the height of the tip when the voter froze */
byte holds_roster, knows_boundary; /* sets of voters */

/* All that honest voters have said. */
byte votes[NONE], agreed; /* to the one proposal that may become the boundary: the others change nothing */
byte promised_tip2[4] = NONE, promised_tip3[4] = NONE;

byte committed, proposal = NONE, losses;
byte boundary = NONE; /* its height */
byte v, b, heard, i; /* within a step */

inline commit(block) {
  assert(HAS(chain[block], committed) || HAS(chain[committed], block)); /* AGREEMENT */
  committed = (HAS(chain[block], committed) -> block : committed);
  assert(IS_ADMITTED(committed)) /* REVOKED */
}

inline adopt_and_vote() {
  tip[v] = b;
  least[v] = (HEIGHT(b) < least[v] -> HEIGHT(b) : least[v]);
  for (i : 1 .. 5) {
    if
    :: !IS_FROZEN(v) && EPOCH(b) >= promised[v] && HAS(chain[b], i) && EPOCH(i) == EPOCH(b) ->
       votes[i] = votes[i] | BIT(v);
       if :: IS_QUORUM(votes[i]) -> commit(i) :: else fi
    :: else
    fi
  }
}

/* Its start cancels its votes and promises that have not counted yet. Its agreement stays good. */
inline lose_disk_and_catch_up() {
  losses++;
  tip[v] = b;
  promised[v] = 0;
  for (i : 0 .. 3) { promised[v] = (HAS(heard, i) && promised[i] > promised[v] -> promised[i] : promised[v]) }
  for (i : 1 .. 5) { votes[i] = votes[i] & ~BIT(v) }
  promised_tip2[v] = NONE;
  promised_tip3[v] = NONE;
  least[v] = HEIGHT(b);
  knows_boundary = knows_boundary & ~BIT(v);
  holds_roster = holds_roster & ~BIT(v);
#ifndef BUG_VOTES_BEFORE_IT_HAS_THE_ROSTERS
  holds_roster = holds_roster | (((holds_roster & heard) != 0) << v)
#endif
}

/* Only to make the states fewer. */
inline forget_what_is_settled() {
  for (i : 0 .. 3) {
    least[i] = (boundary == NONE && HAS(holds_roster & ~agreed, i) -> least[i] : 0);
    promised_tip2[i] = (EXISTS(4) -> NONE : promised_tip2[i]);
    promised_tip3[i] = (EXISTS(5) -> NONE : promised_tip3[i])
  }
  for (i : 1 .. 5) { votes[i] = (HAS(chain[committed], i) -> 0 : votes[i]) }
  agreed = (boundary == NONE -> agreed : 0);
  proposal = (boundary == NONE -> proposal : NONE);
  v = 0; b = 0; heard = 0; i = 0
}

active proctype network() {
  do
  :: atomic {
       select(v : 0 .. HONEST - 1);
       select(b : 0 .. 5);
       if
       :: !EXISTS(b)
       :: else ->
          if
          :: COVERS(b, tip[v]) && (!HAS(knows_boundary, v) || b == tip[v] || IS_TAKEN(b)) -> d_step { adopt_and_vote(); skip }

          :: EPOCHS >= 2 && promised[v] < 2 -> promised[v] = 2; promised_tip2[v] = tip[v]
          :: EPOCHS >= 3 && promised[v] < 3 -> promised[v] = 3; promised_tip3[v] = tip[v]
          :: !EXISTS(4) && b < 4 && IS_QUORUM(COVERED(b, promised_tip2)) -> chain[4] = chain[b] | BIT(4)
          :: !EXISTS(5) && b < 5 && IS_QUORUM(COVERED(b, promised_tip3)) -> chain[5] = chain[b] | BIT(5)

          :: b == 0 && !HAS(holds_roster, v) ->
             holds_roster = holds_roster | BIT(v);
             least[v] = HEIGHT(tip[v])
          :: boundary == NONE && (proposal == NONE || proposal == b) &&
             MAY_AGREE(v) && HAS(chain[tip[v]], b) && HEIGHT(b) >= LEAST(v) ->
             proposal = b;
             agreed = agreed | BIT(v);
#ifdef BUG_ONE_VOTER_IS_ENOUGH
             boundary = HEIGHT(b);
#else
             boundary = (IS_QUORUM(agreed) -> HEIGHT(b) : NONE);
#endif
             assert(IS_ADMITTED(committed)) /* REVOKED */
          :: b == 0 && boundary != NONE && HAS(holds_roster, v) ->
             knows_boundary = knows_boundary | BIT(v);
             tip[v] = (IS_ADMITTED(tip[v]) -> tip[v] : SWEPT(tip[v]))

          :: losses < LOSSES ->
             select(heard : 1 .. BIT(HONEST) - 1);
             if
             :: !HAS(heard, v) && COUNT(heard) + HOSTILE > V - QUORUM &&
                IS_QUORUM(heard | BIT(v)) && (heard & ~COVERED(b, tip)) == 0 ->
                d_step { lose_disk_and_catch_up(); skip }
             :: else
             fi
          :: else
          fi
       fi;
       d_step { forget_what_is_settled() }
     }
  od
}
