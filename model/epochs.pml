/* One stream, through saves, restarts, old and empty disks, and changes of epoch.
 *
 * The properties:
 *   AGREEMENT  all that any member can commit lies on one chain
 *   RECEIPTS   a start keeps every saved block in its place, unless the origin's own disk has gone back
 *   NO FORK    each epoch that an honest origin opens is higher than all before, whatever its disk has forgotten
 *
 * A node takes any block that extends its chain, and checks no epoch block for that. It drops blocks only if a proof
 * shows them to be orphans, or another block is committed in their place.
 *
 * Parameters, with -D:
 *   HONEST     2 to 4 honest nodes. Node 0 is the origin, and votes
 *   HOSTILE    how many voters besides have voted for every block, and promise anything with an empty tip
 *   OUTSIDER   the origin is no voter. Its restarts and losses are then not counted
 *   TRAITOR    the origin is hostile, and none of the nodes
 *   LEEWAY     a start names the log that it keeps, and current voters go on voting up to there
 *   BLOCKS, EPOCHS   how many there may be
 *   RESTARTS   0 to 2: how often voters start again
 *   LOSSES     how many of those starts may be on an old or empty disk
 *   BUG_...    plants a bug
 *
 * Any step may be put off for ever, which covers pauses and cuts. No vote is lost, so a block counts as committed as
 * soon as some member could count a quorum.
 */

#ifndef HOSTILE
#define HOSTILE 0
#endif
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define NODES (BIT(HONEST) - 1)
#ifdef OUTSIDER
#define VOTERS (NODES - 1)
#else
#define VOTERS NODES
#endif
#define V (COUNT(VOTERS) + HOSTILE)
#define QUORUM ((2 * V + 2) / 3)
#ifdef TRAITOR
#define IS_ORIGIN(n) false
#else
#define IS_ORIGIN(n) ((n) == 0)
#endif

/* The blocks that the origin has signed. Block 0 is the stream so far, in epoch 0. */
byte blocks, parent[BLOCKS + 1], epoch[BLOCKS + 1];
byte chain[BLOCKS + 1]; /* the block and those before it, as a set */
#define RANK(b) (epoch[b] * 8 + COUNT(chain[b]))
byte proof[EPOCHS];     /* the lowest parent's rank for which the epoch has a proof, or 0 */

/* On each node's disk. */
byte tip[HONEST], promised[HONEST];
byte kept[HONEST];      /* the rank that the promised start has named */
byte leeway[HONEST];    /* the rank up to which it may vote in that rank's epoch */
byte known[HONEST];     /* its crash vector: the starts of voters that it knows */

/* In each node's memory. */
byte current = NODES, heard[HONEST], heard_current[HONEST];
byte asked;             /* the epoch for which the origin collects promises, or 0 */

#define VIEWS 4
byte cast[HONEST * VIEWS]; /* the blocks that each voter has voted for, by its crash vector at the time */
byte committed, receipted;
byte restarts, restarts_of[HONEST], losses;
byte forgetful;         /* the voters whose disks have gone back since all were last current */
byte said[EPOCHS * HONEST]; /* to a traitor: the lowest rank in each voter's promises */

hidden byte b, n, view, seen, count, fresh, votes[HONEST];

#define STANDS(seen, view, n) ((seen & ~view) == 0 && (view & restarts_of[n] & ~seen) == 0)

inline count_votes() {
  for (view : 0 .. BIT(restarts) - 1) {
    for (n : 0 .. HONEST - 1) {
      votes[n] = 0;
      for (seen : 0 .. BIT(restarts) - 1) { votes[n] = votes[n] | (STANDS(seen, view, n) -> cast[n * VIEWS + seen] : 0) }
    }
    for (b : 1 .. blocks) {
      count = HOSTILE;
      for (n : 0 .. HONEST - 1) { count = count + HAS(votes[n], b) }
      if
      :: count >= QUORUM && !HAS(chain[committed], b) ->
         assert(HAS(chain[b], committed)); /* AGREEMENT */
#ifdef BUG_CLAIM_THAT_NO_START_ENDS
         assert(epoch[b] == 0 || losses < LOSSES);
#endif
         committed = b
      :: else
      fi
    }
  }
  for (n : 0 .. HONEST * VIEWS - 1) { cast[n] = cast[n] & ~chain[committed] }
}

#ifdef BUG_VOTE_AFTER_A_PROMISE
#define IS_FREE true
#else
#define IS_FREE (epoch[tip[me]] >= promised[me])
#endif
#ifdef BUG_MIXED_EPOCHS
#define COUNTS_FOR(b) HAS(chain[tip[me]], b)
#else
#define COUNTS_FOR(b) (HAS(chain[tip[me]], b) && epoch[b] == epoch[tip[me]])
#endif

#define HAS_LEEWAY(b) (HAS(chain[tip[me]], b) && epoch[b] == leeway[me] / 8 && RANK(b) <= leeway[me])

/* A vote can only add commits, so each is cast as soon as it may be. */
inline vote() {
  fresh = 0;
  for (b : 1 .. blocks) { fresh = fresh | ((IS_FREE && COUNTS_FOR(b)) || HAS_LEEWAY(b) -> BIT(b) : 0) }
  if
  :: HAS(VOTERS & current, me) ->
     cast[me * VIEWS + known[me]] = cast[me * VIEWS + known[me]] | fresh;
     count_votes()
  :: else
  fi;
  fresh = 0
}

#ifdef BUG_LEEWAY_WIDENS
#define IS_NEW_TAIL(node, rank) true
#else
#define IS_NEW_TAIL(node, rank) ((rank) / 8 >= promised[node])
#endif
inline promise(node, to_epoch, rank) {
#ifdef LEEWAY
  if
  :: to_epoch > promised[node] ->
     kept[node] = rank;
     if
     :: !HAS(current, node) -> leeway[node] = 0
     :: HAS(current, node) && IS_NEW_TAIL(node, kept[node]) -> leeway[node] = kept[node]
     :: else ->
        leeway[node] = (kept[node] >= leeway[node] -> leeway[node] : (kept[node] / 8 == leeway[node] / 8 -> kept[node] : 0))
     fi
  :: else
  fi;
#endif
  promised[node] = MAX(promised[node], to_epoch)
}

inline sign(after, in_epoch) {
  blocks++; parent[blocks] = after; chain[blocks] = chain[after] | BIT(blocks); epoch[blocks] = in_epoch
}

inline save() { sign(tip[me], promised[me]); receipted = blocks; tip[me] = blocks; vote() }

#define LEADS (IS_ORIGIN(me) && HAS(current, me))

inline receive(block) {
  d_step { block <= blocks && parent[block % (BLOCKS + 1)] == tip[me] && !LEADS; tip[me] = block; vote() }
}

#if defined(BUG_DROP_FOR_ANY_LATER_EPOCH)
#define ORPHANS(e) (e < EPOCHS && proof[e % EPOCHS] && epoch[tip[me]] < e)
#elif defined(BUG_OLD_PROOF)
#define ORPHANS(e) (e < EPOCHS && proof[e % EPOCHS] && proof[e % EPOCHS] < RANK(tip[me]))
#else
#define ORPHANS(e) (e < EPOCHS && proof[e % EPOCHS] && epoch[tip[me]] < e && proof[e % EPOCHS] < RANK(tip[me]))
#endif
#define IS_REFUTED (!HAS(chain[committed], tip[me]) && !HAS(chain[tip[me]], committed))

#ifdef BUG_EPOCH_PROMISED_TWICE
#define WOULD_PROMISE(n, e) (promised[n] <= (e))
#else
#define WOULD_PROMISE(n, e) (promised[n] < (e))
#endif

/* The voter stores the start, and answers. That counts once the node holds what it names. */
#define OTHER (other % HONEST)
inline hear(other) {
  d_step {
    other < HONEST && other != me && HAS(VOTERS, other) && !HAS(current, me) &&
        !HAS((HAS(current, other) -> heard_current[me] : heard[me]), other) &&
        (!IS_ORIGIN(me) || (asked && WOULD_PROMISE(OTHER, asked))) && HAS(chain[tip[me]], tip[OTHER]);
    promise(OTHER, asked * IS_ORIGIN(me), kept[me]);
    known[OTHER] = known[OTHER] | restarts_of[me];
#ifndef BUG_ANSWERS_OUTLIVE_A_START
    for (n : 0 .. HONEST - 1) {
      seen = ((restarts_of[n] & known[OTHER] & ~known[me]) != 0 -> BIT(n) : 0);
      heard[me] = heard[me] & ~seen; heard_current[me] = heard_current[me] & ~seen
    }
#endif
    heard[me] = heard[me] | BIT(other);
    heard_current[me] = heard_current[me] | (current & BIT(other));
    known[me] = known[me] | known[OTHER];
    promise(me, promised[OTHER], kept[OTHER])
  }
}

#define HEARD (COUNT((heard[me] | BIT(me)) & VOTERS) + HOSTILE)
#define HAS_HEARD_ENOUGH (HEARD == V || (HEARD >= QUORUM && COUNT(heard_current[me]) + HOSTILE > V - QUORUM))

inline become_current() {
  current = current | BIT(me); known[me] = known[me] | restarts_of[me]; heard[me] = 0; heard_current[me] = 0;
  forgetful = (current == NODES -> 0 : forgetful)
}

#define MAY_RESTART (restarts < RESTARTS || !HAS(VOTERS, me))

inline restart() {
  if
  :: HAS(VOTERS, me) -> restarts_of[me] = restarts_of[me] | BIT(restarts); restarts++
  :: else
  fi;
  current = current & ~BIT(me); heard[me] = 0; heard_current[me] = 0;
  asked = (IS_ORIGIN(me) -> 0 : asked)
}

/* The node comes back on a disk that ends with any block at all, and is not told. */
inline restore(block) {
  d_step {
    block <= blocks && MAY_RESTART && (!HAS(VOTERS, me) || (losses < LOSSES && COUNT(forgetful | BIT(me)) < QUORUM));
    tip[me] = block; promised[me] = epoch[tip[me]]; known[me] = 0; kept[me] = 0; leeway[me] = 0;
    losses = losses + HAS(VOTERS, me); forgetful = forgetful | (VOTERS & BIT(me));
    receipted = (IS_ORIGIN(me) -> 0 : receipted);
    restart()
  }
}

proctype Node(byte me) {
end:
  do
  :: receive(1) :: receive(2) :: receive(3) :: receive(4)
  :: d_step { tip[me] && !LEADS && (ORPHANS(1) || ORPHANS(2) || IS_REFUTED); tip[me] = parent[tip[me]]; vote() }
  :: d_step { MAY_RESTART; restart() }
  :: restore(0) :: restore(1) :: restore(2) :: restore(3)
  :: hear(0) :: hear(1) :: hear(2) :: hear(3)
  :: d_step { !IS_ORIGIN(me) && !HAS(current, me) && HAS_HEARD_ENOUGH; become_current(); vote() }

  /* The origin. It may ask for any epoch above its disk's, and so for one that a lost disk has used. */
  :: d_step { LEADS && blocks < BLOCKS; save() }
  :: d_step { IS_ORIGIN(me) && !HAS(current, me) && promised[me] < EPOCHS - 1;
       asked = promised[me] + 1; promise(me, asked, RANK(tip[me])); heard[me] = 0; heard_current[me] = 0 }
  :: d_step { IS_ORIGIN(me) && asked && HAS_HEARD_ENOUGH && blocks < BLOCKS && RANK(tip[me]) >= kept[me];
       assert(HAS(chain[tip[me]], receipted)); /* RECEIPTS */
       assert(asked > epoch[blocks]); /* NO FORK */
       proof[asked] = RANK(tip[me]); asked = 0; become_current(); save() }
  od
}

/* It signs any block of any epoch, and asks for promises as often as it likes. */
inline forge(after) { d_step { after <= blocks && blocks < BLOCKS && epoch[after % BLOCKS] <= e; sign(after % BLOCKS, e) } }

#ifdef BUG_SMALL_PROOF
#define TO_PROVE (QUORUM - 1)
#else
#define TO_PROVE QUORUM
#endif
#define SAID(n) said[e * HONEST + (n)]

#ifdef BUG_PROMISE_NAMES_LESS
#define NAMED(n) RANK(tip[n])
#else
#define NAMED(n) MAX(RANK(tip[n]), kept[n])
#endif

/* It tells each voter that it keeps the last block that it has signed by then. */
inline collect(other) {
  d_step {
    other < HONEST && e > 0 && promised[OTHER] <= e && (!SAID(OTHER) || NAMED(OTHER) < SAID(OTHER));
    promise(OTHER, e, RANK(blocks)); SAID(OTHER) = NAMED(OTHER);
    for (b : 0 .. HONEST - 1) {
      count = HOSTILE;
      for (n : 0 .. HONEST - 1) { count = count + (SAID(n) && SAID(n) <= SAID(b)) }
      proof[e] = (SAID(b) && count >= TO_PROVE && (!proof[e] || SAID(b) < proof[e]) -> SAID(b) : proof[e])
    }
    count = 0
  }
}

proctype Traitor(byte e) {
end:
  do
  :: forge(0) :: forge(1) :: forge(2) :: forge(3)
  :: collect(0) :: collect(1) :: collect(2) :: collect(3)
  od
}

init {
  byte i;
  atomic {
    chain[0] = 1;
    for (i : 0 .. HONEST - 1) { run Node(i) }
#ifdef TRAITOR
    for (i : 0 .. EPOCHS - 1) { run Traitor(i) }
#endif
  }
}
