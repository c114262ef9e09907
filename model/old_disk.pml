/* A start on an old copy of the origin's disk. All members are honest. README.md has the rules.
 * The property: the origin never saves or spreads a block at a height at which a peer holds another, unless that peer was waived.
 *
 * Parameters, with -D:
 *   PEERS     2 to 4: the members besides the origin
 *   COPIES    1 or 2: how many copies of the disk exist at once. They are made and restored at any moment, any number of times
 *   MACHINES  1 or 2: on which the origin may start, each with its own mark
 *   WIPES     0 or 1: how many peers may lose their disks
 *   JOIN      the last peer is not a member at first
 *   WAIVE     one start may go on without any peers. A fork is excused if it thereby goes on without a block
 *   BUG_...   plants a bug, to show that the rule which it breaks is needed
 *
 * One height stands for all. There is no time: any step may be put off for ever, which covers pauses and cuts.
 * A boot only empties a mark, which enables nothing unless somebody was waived.
 */

#define BLOCKS 2 /* different blocks that may be saved at the height */

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3))
#define ALL (BIT(PEERS) - 1)
#ifdef JOIN
#define FOUNDERS (BIT(PEERS - 1) - 1)
#else
#define FOUNDERS ALL
#endif
#define ROSTER (disk.has_newcomer -> ALL : FOUNDERS)
#define COVERS(set, part) (((set) & (part)) == (part))
#define IS_MAJORITY(s) (2 * COUNT(s) >= COUNT(ROSTER)) /* together with the origin */

/* Proofs that the last run ended on this state of the disk. */
#define BY_STOP 1
#define BY_MARK 2

typedef Disk {
  byte block;            /* 0: none yet */
  bit stopped;
  bit has_stopped;       /* since its last run */
  bit has_newcomer;
  /* These are not on the disk. They stand for its incarnations, so that those need no bound. */
  byte vouchers;         /* the peers that knew its run, and have known no start since but its own */
  bit is_attempt;        /* it has the incarnation of the start that is under way */
  bit is_run;            /* its run is the one that is serving now */
  byte fits[MACHINES]    /* the proof in that machine's mark, if the mark fits this disk */
}
Disk disk, copy[COPIES];

mtype = { DOWN, STARTING, SERVING }
mtype phase = DOWN;

/* In the origin's memory. */
byte machine, proof;
byte answered, vouched;
byte shown;          /* a block that an answer showed */

byte promised;       /* the peers that have synced the start that is under way, and still have it */
byte held[PEERS];    /* each peer's block */
byte synced;         /* the peers that have synced theirs */
byte know_newcomer;  /* the peers that have synced the roster that adds it */
byte admitted = FOUNDERS;
byte may_take[BLOCKS + 1]; /* who would take this block from the network, since no fence holds it off */
bit has_waived;
bit excused;         /* a waiver has let a start go on without a block that has been offered */
byte saved, wipes;
byte i;              /* for loops; 0 between steps */

#define EACH_COPY(step) for (i : 0 .. COPIES - 1) { step }; i = 0

inline assign(to, from) {
  to.block = from.block; to.stopped = from.stopped; to.has_stopped = from.has_stopped; to.has_newcomer = from.has_newcomer;
  to.vouchers = from.vouchers; to.is_attempt = from.is_attempt; to.is_run = from.is_run;
  to.fits[0] = from.fits[0]; to.fits[MACHINES - 1] = from.fits[MACHINES - 1]
}
/* The disk has changed. */
inline update_mark() {
#ifndef BUG_MARK_STAYS
  EACH_COPY(copy[i].fits[machine] = 0);
#endif
  disk.fits[machine] = proof
}
inline forget_start() { answered = 0; vouched = 0; shown = 0; promised = 0 }
inline go_down() {
  disk.is_attempt = 0; disk.is_run = 0;
  EACH_COPY(copy[i].is_attempt = 0; copy[i].is_run = 0);
  forget_start(); machine = 0; proof = 0; phase = DOWN
}
/* The origin offers its block, which is where the property is checked. */
inline offer() {
  if
  :: disk.block ->
     for (i : 0 .. PEERS - 1) { assert(held[i] == 0 || held[i] == disk.block || excused) }; i = 0;
     may_take[disk.block] = ROSTER
  :: else
  fi
}
inline start(where) {
  printf("the origin starts on machine %d\n", where);
  machine = where;
  proof = (disk.fits[machine] > disk.stopped -> disk.fits[machine] : disk.stopped);
#ifdef BUG_MARK_FORGETS_ITS_PROOF
  proof = (disk.fits[machine] -> BY_MARK : proof);
#endif
  disk.stopped = 0; disk.is_attempt = 1; disk.fits[0] = 0; disk.fits[MACHINES - 1] = 0;
  update_mark();
  phase = STARTING
}
inline settle() {
  disk.has_stopped = 0; disk.vouchers = promised; disk.is_run = 1;
  proof = BY_MARK; update_mark();
  for (i : 1 .. BLOCKS) { may_take[i] = may_take[i] & (admitted | answered) }; i = 0;
  forget_start();
  phase = SERVING;
  offer()
}

#ifdef BUG_HALF_WITHOUT_MARK
#define TIE 1
#else
#define TIE (proof == BY_MARK)
#endif
#ifdef BUG_MARK_NEEDS_NO_VOUCHER
#define IS_LAST_AFTER_CRASH (proof == BY_MARK)
#else
#define IS_LAST_AFTER_CRASH (proof == BY_MARK && vouched)
#endif
#define IS_LAST_AFTER_STOP (proof && 2 * COUNT(vouched) + TIE > COUNT(ROSTER))
#ifdef BUG_ANY_MAJORITY
#define IS_LAST true
#else
#define IS_LAST (disk.has_stopped -> IS_LAST_AFTER_STOP : IS_LAST_AFTER_CRASH)
#endif
#define NONE_IS_AHEAD (shown == 0 || shown == disk.block)
#ifdef BUG_SPREADS_ON_ANY_ANSWER
#define MAY_SPREAD answered
#else
#define MAY_SPREAD (vouched && IS_MAJORITY(answered))
#endif
/* Its elders are the origin and the other peers. */
#ifdef BUG_NEWCOMER_TAKES_AT_ONCE
#define MAY_ADMIT true
#else
#define MAY_ADMIT (2 * (COUNT(know_newcomer) + disk.has_newcomer) > PEERS)
#endif

active proctype origin() {
  byte set;
  d_step { disk.stopped = 1; disk.has_stopped = 1; disk.vouchers = FOUNDERS; EACH_COPY(assign(copy[i], disk)) }
  atomic { for (set : 0 .. PEERS - 1) { run peer(set) }; for (set : 0 .. COPIES - 1) { run backup(set) }; set = 0 }
end:
  do
  :: d_step { phase == SERVING && IS_MAJORITY(disk.vouchers) && !disk.block && saved < BLOCKS ->
       saved++; disk.block = saved; printf("the origin saves block %d\n", saved); update_mark(); offer() }
  :: d_step { phase != DOWN -> printf("the origin crashes\n"); go_down() }
  :: d_step { phase == SERVING -> printf("the origin stops cleanly\n"); disk.stopped = 1; disk.has_stopped = 1; update_mark(); go_down() }
  :: d_step { phase == STARTING -> printf("it stops again\n");
       disk.stopped = proof > 0; disk.has_stopped = disk.has_stopped | disk.stopped; go_down() }
  :: d_step { phase == DOWN -> start(0) }
  :: d_step { phase == DOWN -> start(MACHINES - 1) }
  :: d_step { phase == STARTING && MAY_SPREAD && NONE_IS_AHEAD -> printf("it spreads its log meanwhile\n"); offer() }
  :: d_step { phase == STARTING && IS_MAJORITY(answered) && NONE_IS_AHEAD && IS_LAST -> printf("it goes on early\n"); settle() }
  :: d_step { phase == STARTING && COVERS(answered, ROSTER) ->
       printf("it has heard everyone\n"); disk.block = (shown -> shown : disk.block); settle() }
#ifdef WAIVE
  :: d_step { phase == STARTING && !has_waived ->
       printf("the others are waived\n"); has_waived = 1; disk.block = (shown -> shown : disk.block);
       excused = saved > 0 && saved != disk.block; settle() }
  :: d_step { phase == DOWN -> printf("the machine boots\n"); disk.fits[0] = 0; EACH_COPY(copy[i].fits[0] = 0) }
#endif
#ifdef JOIN
  :: d_step { phase != DOWN && !disk.has_newcomer -> printf("the origin learns of the newcomer\n"); disk.has_newcomer = 1 }
  :: d_step { phase == SERVING -> offer() }
  :: d_step { admitted != ALL && MAY_ADMIT -> printf("the newcomer settles\n"); admitted = ALL }
#endif
  od
}

proctype backup(byte c) {
end:
  do
  :: d_step { printf("copy %d is made\n", c); assign(copy[c], disk) }
  :: d_step { phase == DOWN -> printf("copy %d is restored\n", c); assign(disk, copy[c]) }
  od
}

#define WITHOUT(set, p) (set) & ~BIT(p)

proctype peer(byte p) {
end:
  do
  /* A start: the peer syncs the new incarnation and a fence, and answers. */
  :: d_step { phase == STARTING && HAS(ROSTER & ~answered, p) ->
       printf("peer %d answers: vouches %d, block %d\n", p, HAS(disk.vouchers, p), held[p]);
       answered = answered | BIT(p); promised = promised | BIT(p);
       vouched = vouched | (disk.vouchers & BIT(p));
       shown = (held[p] -> held[p] : shown);
       disk.has_newcomer = disk.has_newcomer | HAS(know_newcomer, p);
       for (i : 1 .. BLOCKS) { may_take[i] = WITHOUT(may_take[i], p) }; i = 0;
       EACH_COPY(copy[i].vouchers = (copy[i].is_attempt -> copy[i].vouchers : WITHOUT(copy[i].vouchers, p))) }
  :: d_step { phase == SERVING && HAS(ROSTER & ~disk.vouchers, p) ->
       printf("peer %d syncs the run\n", p);
       disk.vouchers = disk.vouchers | BIT(p);
       EACH_COPY(copy[i].vouchers = (copy[i].is_attempt -> copy[i].vouchers : WITHOUT(copy[i].vouchers, p)) | (copy[i].is_run << p)) }
  /* From the origin or a relay, however late. */
  :: d_step { !held[p] && HAS(may_take[1] & admitted, p) -> printf("peer %d takes block 1\n", p); held[p] = 1 }
  :: d_step { !held[p] && HAS(may_take[2] & admitted, p) -> printf("peer %d takes block 2\n", p); held[p] = 2 }
  /* By repair. A fence holds this off only while the start that it answered lasts. */
#define REPAIR_FROM(q) d_step { !held[p] && HAS(admitted, p) && HAS(synced, q) && !HAS(answered, p) -> \
       printf("peer %d takes the block of peer %d\n", p, q); held[p] = held[q % PEERS] }
  :: REPAIR_FROM(0)
  :: REPAIR_FROM(1)
  :: REPAIR_FROM(2)
  :: REPAIR_FROM(3)
  :: d_step { held[p] && !HAS(synced, p) -> printf("peer %d syncs its block\n", p); synced = synced | BIT(p) }
  :: d_step { held[p] && !HAS(synced, p) -> printf("peer %d crashes before it syncs\n", p); held[p] = 0 }
  :: d_step { wipes < WIPES ->
       printf("peer %d loses its disk\n", p);
       wipes++; held[p] = 0;
       disk.vouchers = WITHOUT(disk.vouchers, p); EACH_COPY(copy[i].vouchers = WITHOUT(copy[i].vouchers, p));
       synced = WITHOUT(synced, p); promised = WITHOUT(promised, p); know_newcomer = WITHOUT(know_newcomer, p) }
#ifdef JOIN
  /* An answer is repeated with every heartbeat, and names the peer's roster. */
  :: d_step { HAS(FOUNDERS & ~know_newcomer, p) ->
       printf("peer %d learns of the newcomer\n", p);
       know_newcomer = know_newcomer | BIT(p); disk.has_newcomer = disk.has_newcomer | HAS(answered, p) }
#endif
  od
}
