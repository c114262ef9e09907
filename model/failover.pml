/* Second nodes that take over while the first ones run on. README.md has the rules.
 *
 * The origin has signed two blocks for one place, and shows either to anybody. The property:
 *   AGREEMENT  no two members can ever count a commit of different ones
 *
 * Parameters, with -D:
 *   VOTERS     up to four honest ones. Voter m has the nodes m and VOTERS + m
 *   LIARS      so many more, with several addresses. They vote for both blocks, and answer that they are intact
 *              and hold nothing
 *   SPARES     the voters that have several addresses, as bits
 *   SECONDS    so many of the first voters start their second nodes, on empty disks
 *   BUG_...    breaks one rule
 *
 * Any step may wait for ever, so there is no lease, and any node may be cut off from any other.
 */
#ifndef LIARS
#define LIARS 0
#endif
#define BIT(i) (1 << (i))
#define IN(set, i) (((set) >> (i)) & 1)
#define SIZE(s) (IN(s, 0) + IN(s, 1) + IN(s, 2) + IN(s, 3))
#define NODES (VOTERS + SECONDS)
#define VIEWS BIT(SECONDS)
#define QUORUM ((2 * (VOTERS + LIARS) + 2) / 3)
#define BLOCKING (VOTERS + LIARS - QUORUM + 1)
#define VOTER(node) ((node) % VOTERS)

/* By node. `starts` is its crash vector: the voters whose second nodes it knows to have started. */
byte block[NODES], starts[NODES], heard[NODES], intact[NODES];
bool is_current[NODES];
/* The block that each node has voted for, and the crash vector with which it first did. */
byte voted[NODES], voted_with[NODES];
byte committed;

hidden byte view, n, b, set;

/* A second node is of a later era. Without eras, the first could outbid it by starting again. */
#ifdef BUG_NO_ERAS
#define IS_REPLACED(node, known) false
#else
#define IS_REPLACED(node, known) ((node) < VOTERS && IN(known, node))
#endif

inline vote() {
  if
  :: is_current[me] && block[me] && !voted[me] && !IS_REPLACED(me, starts[me]) ->
     voted[me] = block[me]; voted_with[me] = starts[me]
  :: else
  fi;
  for (view : 0 .. VIEWS - 1) {
    for (b : 1 .. 2) {
      set = 0;
      for (n : 0 .. NODES - 1) {
        set = set | ((voted[n] == b && (voted_with[n] & ~view) == 0 && !IS_REPLACED(n, view)) << VOTER(n))
      }
      committed = committed | (SIZE(set) + LIARS >= QUORUM -> b : 0)
    }
  }
  assert(committed != 3) /* AGREEMENT */
}

#ifdef BUG_CURRENT_IS_SURE
#define SURE(set) (SIZE(set) + LIARS)
#else
#define SURE(set) SIZE((set) & ~SPARES)
#endif
#ifdef BUG_A_MAJORITY_IS_ENOUGH
#define WHOLE ((VOTERS + LIARS) / 2 + 1)
#else
#define WHOLE QUORUM
#endif

/* The node promises, and answers. That counts once the asker holds its block, and until it knows of a successor.
 * `heard` and `intact` have a bit for each node. */
#define VOTERS_OF(nodes) (((nodes) | ((nodes) >> VOTERS)) & (BIT(VOTERS) - 1))
inline ask(other) {
  d_step {
    other < NODES && VOTER(other) != VOTER(me) && !is_current[me] && (block[me] | block[other % NODES]) != 3;
    n = other % NODES;
    starts[n] = starts[n] | BIT(VOTER(me));
    starts[me] = starts[me] | starts[n];
    block[me] = block[me] | block[n];
    heard[me] = heard[me] | BIT(n);
    intact[me] = intact[me] | (is_current[n] << n);
    for (n : 0 .. VOTERS - 1) { heard[me] = heard[me] & ~(IS_REPLACED(n, starts[me]) << n) }
    intact[me] = intact[me] & heard[me];
    set = VOTERS_OF(intact[me]);
    if
    :: SIZE(VOTERS_OF(heard[me])) + 1 + LIARS >= QUORUM && (SURE(set) >= BLOCKING || SIZE(set) + LIARS >= WHOLE) ->
       is_current[me] = true; heard[me] = 0; intact[me] = 0;
       vote()
    :: else
    fi
  }
}

proctype Node(byte me) {
  do
  :: d_step { !block[me]; block[me] = 1; vote() }
  :: d_step { !block[me]; block[me] = 2; vote() }
  :: ask(0) :: ask(1) :: ask(2) :: ask(3) :: ask(4) :: ask(5)
  od
}

init {
  byte i;
  atomic { for (i : 0 .. NODES - 1) { is_current[i] = i < VOTERS; run Node(i) } }
}
