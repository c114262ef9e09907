/* How a peer tells that it may vouch for a start. old_disk.pml simply knows which peers knew a disk's run, and have known no start
 * since but that disk's own. A real peer has only the claims that it hears, and any start may go unheard.
 * The properties: a peer vouches only where old_disk.pml lets it; and wherever that does, unless the claim leaves out the start that it heard last.
 *
 * Parameters, with -D:
 *   STARTS   how many there are, from all copies together; at most 7
 *   COPIES   1 or 2, as in old_disk.pml
 *   BUG_...  plants a bug, to show that the rule which it breaks is needed
 *
 * Peers do not affect each other here, so one stands for all.
 */

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)

typedef Disk {
  byte incarnation, last_run;
  byte attempts;  /* the set of its starts since that run, before the present one */
  byte dropped;   /* those that it no longer names */
  bit is_vouched  /* not on the disk: the peer's bit of `vouchers` in old_disk.pml */
}
Disk disk, copy[COPIES];

mtype = { DOWN, STARTING, SERVING }
mtype phase = DOWN;
byte starts;
byte claimed_run, claimed_attempts;

/* The peer's memory. */
byte promised, promised_run;
bit vouches;
byte i;

inline assign(to, from) {
  to.incarnation = from.incarnation; to.last_run = from.last_run; to.attempts = from.attempts; to.dropped = from.dropped;
  to.is_vouched = from.is_vouched
}

#if defined(BUG_ANY_START_OF_THE_RUN)
#define IS_LINKED (vouches && promised_run == claimed_run)
#elif defined(BUG_CHAIN_NEED_NOT_HOLD)
#define IS_LINKED HAS(claimed_attempts, promised)
#else
#define IS_LINKED (vouches && HAS(claimed_attempts, promised))
#endif

inline start() {
#ifdef BUG_NAMES_ONLY_THE_LAST
  disk.attempts = 0;
#endif
  disk.attempts = disk.attempts | (disk.incarnation != disk.last_run -> BIT(disk.incarnation) : 0);
  starts++; disk.incarnation = starts;
  claimed_run = disk.last_run; claimed_attempts = disk.attempts;
  printf("start %d\n", starts);
  phase = STARTING
}
inline hear_claim() {
  vouches = promised == claimed_run || IS_LINKED;
  printf("the peer hears start %d: vouches %d\n", disk.incarnation, vouches);
  if
  :: phase == STARTING ->
     assert(!vouches || disk.is_vouched);
     assert(vouches || !disk.is_vouched || HAS(disk.dropped, promised));
     disk.is_vouched = vouches
  :: else -> disk.is_vouched = 1
  fi;
  for (i : 0 .. COPIES - 1) {
    copy[i].is_vouched = copy[i].last_run == disk.incarnation ||
                         (copy[i].incarnation == disk.incarnation && copy[i].is_vouched && vouches)
  }; i = 0;
  promised = disk.incarnation; promised_run = claimed_run
}
#define DROP(n) d_step { phase == DOWN && HAS(disk.attempts, n) -> disk.attempts = disk.attempts & ~BIT(n); disk.dropped = disk.dropped | BIT(n) }

active proctype network() {
  d_step { disk.is_vouched = 1; for (i : 0 .. COPIES - 1) { assign(copy[i], disk) }; i = 0 }
end:
  do
  :: d_step { phase == DOWN && starts < STARTS -> start() }
  :: d_step { phase != DOWN && promised != disk.incarnation -> hear_claim() }
  :: d_step { phase == STARTING -> printf("it settles\n");
       disk.last_run = disk.incarnation; disk.attempts = 0; disk.dropped = 0;
       disk.is_vouched = promised == disk.incarnation; phase = SERVING }
  :: d_step { phase != DOWN -> printf("it ends\n"); claimed_run = 0; claimed_attempts = 0; phase = DOWN }
  :: DROP(1)
  :: DROP(2)
  :: DROP(3)
  :: d_step { printf("the first copy is made\n"); assign(copy[0], disk) }
  :: d_step { printf("the last copy is made\n"); assign(copy[COPIES - 1], disk) }
  :: d_step { phase == DOWN -> printf("the first copy is restored\n"); assign(disk, copy[0]) }
  :: d_step { phase == DOWN -> printf("the last copy is restored\n"); assign(disk, copy[COPIES - 1]) }
  od
}
