/* The vote on one entry of the roster log, between two rivals. README.md has the rules.
 *
 * Parameters, with -D:
 *   HONEST     2 to 5 honest voters
 *   HOSTILE    how many hostile ones there are besides. They have signed everything, and say that they have not
 *   ROUNDS     1 to 3
 *   LOSS       voter 0 loses its disk once
 *   MAJORITY   a quorum is a majority, and not two thirds
 *   BUG_...    breaks a rule, to show that it is needed
 *
 * There is no time and no leader: a voter without a lock may prevote for either rival, and may leave its round at any
 * moment. No vote is ever lost, so a lock or commit exists as soon as anybody could count it.
 */

#ifndef HOSTILE
#define HOSTILE 0
#endif
#define V (HONEST + HOSTILE)
#ifdef MAJORITY
#define QUORUM (V / 2 + 1)
#else
#define QUORUM ((2 * V + 2) / 3)
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HOSTILE)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A ballot is a round and a rival. Zero is none. */
#define BALLOT(round, rival) (2 * (round) + (rival))
#define ROUND(ballot) ((ballot) / 2)
#define RIVAL(ballot) ((ballot) % 2)
#define BALLOTS (2 * ROUNDS + 2)

/* On each voter's disk. */
byte round[HONEST] = 1, prevoted[HONEST], lock[HONEST];
byte knows_of_loss;

/* The votes that add up where the loss is unknown, and where it is known. */
byte prevotes[2 * BALLOTS], precommits[2 * BALLOTS];
byte locks, committed, heard;
bool is_lost, is_behind;
hidden byte b;

#define HAS_QUORUM(votes, ballot) (COUNT(votes[ballot]) >= QUORUM || COUNT(votes[BALLOTS + ballot]) >= QUORUM)

#define CAST(votes, ballot) \
  votes[ballot] = votes[ballot] | (BIT(me) & ~knows_of_loss); votes[BALLOTS + ballot] = votes[BALLOTS + ballot] | BIT(me)

inline commit(ballot) {
  committed = committed | BIT(RIVAL(ballot));
#ifdef BUG_CLAIM_THAT_A_SPLIT_NEVER_ENDS
  assert(ROUND(ballot) == 1 || !prevotes[BALLOT(1, 0)] || !prevotes[BALLOT(1, 1)]);
#endif
  assert(committed != 3)
}

#ifdef BUG_VOTES_BEFORE_CATCHING_UP
#define IS_CURRENT true
#else
#define IS_CURRENT (me != 0 || !is_behind)
#endif
#ifdef BUG_LOCK_BINDS_NOBODY
#define IS_FREE(rival) true
#else
#define IS_FREE(rival) (!lock[me] || RIVAL(lock[me]) == (rival))
#endif
#ifdef BUG_TAKES_AN_EARLIER_LOCK
#define IS_LATER(ballot) ((ballot) != lock[me])
#else
#define IS_LATER(ballot) (ROUND(ballot) > ROUND(lock[me]))
#endif
#ifdef BUG_PRECOMMITS_IN_A_PAST_ROUND
#define IS_IN_TIME lock[me]
#else
#define IS_IN_TIME (ROUND(lock[me]) == round[me])
#endif
#ifdef BUG_TOO_FEW_ANSWERS
#define TO_HEAR (V - QUORUM)
#else
#define TO_HEAR MAX(V - QUORUM + 1, QUORUM - 1)
#endif

inline prevote(rival) {
  d_step {
    IS_CURRENT && prevoted[me] < round[me] && IS_FREE(rival);
    prevoted[me] = round[me]; b = BALLOT(round[me], rival);
    CAST(prevotes, b);
    if
    :: HAS_QUORUM(prevotes, b) ->
#ifdef BUG_ONE_PHASE
       commit(b);
#endif
       locks = locks | BIT(b)
    :: else
    fi
  }
}

inline take(ballot) { d_step { HAS(locks, ballot) && IS_LATER(ballot); lock[me] = ballot; round[me] = MAX(round[me], ROUND(ballot)) } }

/* The answer counts once voter 0 has come as far. */
#define OTHER (other % HONEST)
inline hear(other) {
  d_step {
    me == 0 && is_behind && other < HONEST && !HAS(heard, other);
    heard = heard | BIT(other); knows_of_loss = knows_of_loss | BIT(other);
#ifndef BUG_ANSWERS_LACK_THE_ROUND
    prevoted[me] = MAX(prevoted[me], MAX(prevoted[OTHER], round[OTHER] - 1));
#endif
#ifndef BUG_ANSWERS_LACK_THE_LOCK
    lock[me] = MAX(lock[me], lock[OTHER]);
#endif
    round[me] = MAX(round[me], MAX(prevoted[me], ROUND(lock[me])));
    is_behind = COUNT(heard) < TO_HEAR
  }
}

active [HONEST] proctype Voter() {
  byte me = _pid;
  do
  :: prevote(0) :: prevote(1)
  :: take(2) :: take(3) :: take(4) :: take(5) :: take(6) :: take(7)
  :: d_step { IS_CURRENT && IS_IN_TIME && !HAS(precommits[BALLOTS + lock[me]], me);
       CAST(precommits, lock[me]);
       if :: HAS_QUORUM(precommits, lock[me]) -> commit(lock[me]) :: else fi }
  :: d_step { round[me] < ROUNDS; prevoted[me] = round[me]; round[me]++ }
#ifdef LOSS
  :: d_step { me == 0 && !is_lost;
       is_lost = true; is_behind = true; knows_of_loss = 1; round[0] = 1; prevoted[0] = 0; lock[0] = 0;
#ifndef BUG_VOTES_OUTLIVE_A_START
       for (b : BALLOTS .. 2 * BALLOTS - 1) { prevotes[b] = prevotes[b] & ~1; precommits[b] = precommits[b] & ~1 }
#endif
       b = 0 }
  :: hear(1) :: hear(2) :: hear(3) :: hear(4)
#endif
  od
}
