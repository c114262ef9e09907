"""Stories of failure. Each keeps within the limits that docs/guarantees.md states, and ends healed."""

import contextlib
import signal
import time

from . import damage

LONGER_THAN_A_LEASE_S = 10


def kill_a_minority(stage):
    """Ledgers must go on as soon as a quorum is back."""
    killed = stage.pick((len(stage.members) - 1) // 2)
    absent, returning = killed[:len(stage.members) // 3], killed[len(stage.members) // 3:]
    with stage.down("kill", *absent):
        with stage.down("kill", *returning) if returning else contextlib.nullcontext():
            stage.linger(1, 5)
            with stage.down("kill", stage.random.choice(stage.others(*killed))):
                stage.linger(0, 1)
        stage.expect_progress(*absent)
        stage.expect("in_band", present=stage.others(*absent))


def lose_the_quorum(stage):
    """The rest save for a lease, and nobody may read that until the dead are back."""
    with stage.down("kill", *stage.pick(stage.spare() + 1)):
        stage.linger(17, 20)


def restart_gently(stage):
    for member in stage.pick(2):
        with stage.down("stop", member, how=signal.SIGTERM):
            pass


def lose_power_often(stage):
    members = stage.pick(2)
    for _ in range(8):
        with stage.without_power(stage.random.choice(members)):
            stage.linger(0, 0.3)
        stage.linger(0.05, 2.5)


def lose_power_everywhere(stage):
    with stage.without_power(*stage.members):
        stage.linger(0, 2)


def pause(stage):
    (member,) = stage.pick(1)
    with stage.paused(member):
        stage.linger(1, 12)
        stage.expect_progress(member)


def isolate(stage):
    (member,) = stage.pick(1)
    with stage.isolated(member):
        stage.linger(17, 20)
        stage.expect_progress(member)


def split_in_half(stage):
    with stage.isolated(*stage.pick(len(stage.members) // 2)):
        stage.linger(3, 12)


def leave_one_link(stage):
    member, friend = stage.pick(2)
    rest = stage.others(member, friend)
    with stage.cut("cut", [member], lambda: stage.wires.separate([member], rest)):
        stage.linger(8, 12)
        stage.expect_progress()


def cut_one_way(stage):
    member, friend = stage.pick(2)
    ends = stage.random.sample([[member], stage.others(member, friend)], 2)
    with stage.cut("cut", [member], lambda: stage.wires.cut(*ends)):
        stage.linger(8, 12)
        stage.expect_progress()


def lose_packets(stage):
    everyone = stage.members
    with stage.cut("cut", everyone, lambda: stage.wires.cut(everyone, everyone, percent=5)):
        stage.wires.pester(*stage.pick(1), count=20_000)
        stage.linger(2, 5)
        stage.expect_progress()


def kill_an_origin_that_few_hear(stage):
    origin, friend = stage.pick(2)
    with stage.cut("cut", [origin], lambda: stage.wires.cut([origin], stage.others(origin, friend))):
        stage.linger(0.3, 2)
        with stage.down("kill", origin):
            stage.expect_progress(origin)


def storm(stage):
    """Flapping cuts, pauses and crashes at once, with no regard for a majority."""
    for _ in range(8):
        first, second, third = stage.pick(3)
        with stage.cut("cut", stage.members, lambda: stage.wires.cut(stage.pick(3), stage.pick(3))):
            with stage.paused(first), stage.without_power(second), stage.down("kill", third):
                stage.linger(0, 1)
            stage.linger(0, 2)


def wipe(stage):
    (member,), store = stage.pick(1), stage.random.choice(["", "origin"])
    with stage.down("wipe", member):
        stage.hosts[member].wipe(store)


def wipe_replicas(stage):
    (member,) = stage.pick(1)
    with stage.down("wipe_replicas", member):
        stage.hosts[member].wipe("replicas")


def wipe_what_nobody_has(stage):
    (member,) = stage.pick(1)
    with stage.isolated(member):
        stage.linger(1, 3)
        with stage.down("wipe", member):
            stage.hosts[member].wipe()


def disks_to_spare(stage):
    """So many may be lost at once, and every majority still has more members with their disks than may lie."""
    return len(stage.members) // 2 - (len(stage.members) - 1) // 3


def wipe_both(stage, first, second):
    """The first one's stream evens out beforehand, or the two might be its only holders."""
    with stage.down("wipe", first):
        stage.expect_progress(first)
        with stage.down("wipe", second):
            stage.hosts[first].wipe()
            stage.hosts[second].wipe()
    stage.expect_progress()


def wipe_two(stage):
    wipe_both(stage, *stage.pick(2))


def rewind(stage):
    """A member that was rewound before gets the same copy again, now much older."""
    member = next(iter(stage.copied_at), stage.pick(1)[0])
    if member not in stage.copied_at:
        stage.copied_at[member] = time.time()
        stage.hosts[member].copy_disk()
        stage.linger(LONGER_THAN_A_LEASE_S, 15)
        stage.expect_progress()
    with stage.down("rewind", member, copied_at=stage.copied_at[member]):
        stage.hosts[member].rewind()


def rewind_while_another_is_away(stage):
    member = next(iter(stage.copied_at), None)
    if member is None:
        return rewind(stage)
    with stage.down("kill", absent := stage.random.choice(stage.others(member))):
        stage.linger(2, 4)
        rewind(stage)
        stage.expect_progress(absent)


def rot_while_running(stage):
    (member,) = stage.pick(1)
    store = stage.hosts[member].data / "replicas"
    with stage.fault("rot", [member], lambda: damage.flip_bits(store, stage.random), lambda: None):
        pass


def is_held_by_all(host):
    time.sleep(1)
    status = host.status()
    unheld = sum(int(peer["own_bytes_unheld"]) for peer in status.get("members", []))
    return status.get("ready") and not int(status["waiting_batches"]) and not unheld


def damage_stores(stage, host, kinds):
    """The clients are shut out first, because a block that nobody else has cannot be mended."""
    with stage.cut("cut", [host.member], lambda: stage.wires.shut_out_clients(host.member)):
        if not stage.wait_until(lambda: is_held_by_all(host) and is_held_by_all(host)):
            return
        with stage.down("damage", host.member, **{store: kind.__name__ for store, kind in kinds.items()}):
            host.sync()
            for store, kind in kinds.items():
                kind(host.data / store, stage.random)
        replace_a_log_with_lost_entries(stage, host)


def replace_a_log_with_lost_entries(stage, host):
    """A voter writes entries of the order without any client, so it may die with a block that nobody else has.

    If that block is then damaged, release 0.6.0 needs its operator, who does as the node's log says.
    """
    if not stage.is_ordered or host.program == stage.releases[-1]:
        return
    member, others = host.member, [stage.hosts[other] for other in stage.others(host.member)]

    def has_lost_entries():
        is_told = "move the origin log aside" in host.log().rpartition("event=started")[2]
        is_ahead = is_told and host.height(member) > max(other.height(member) for other in others)
        return is_ahead and host.next_sequence(member) == max(other.next_sequence(member) for other in others)

    if stage.wait_until(lambda: host.status().get("ready") or has_lost_entries()) and has_lost_entries():
        print("The origin log is moved aside.", flush=True)
        with stage.down("wipe", member):
            host.wipe("origin")


def damage_both_stores(stage):
    """Each store suffers each kind of damage once."""
    for origin, replicas in zip(damage.KINDS, stage.random.sample(damage.KINDS, len(damage.KINDS))):
        damage_stores(stage, stage.random.choice(stage.hosts), {"origin": origin, "replicas": replicas})
        stage.expect_progress()


def fill_a_disk(stage):
    (member,) = stage.pick(1)
    resize = stage.hosts[member].resize_disk
    with stage.fault("full", [member], lambda: resize(full=True), lambda: resize(full=False)):
        stage.linger(5, 10)


def fail_in_reused_segments(stage):
    """Old records lie behind the new ones there. Only a busy store reuses them, so one member floods."""
    member, other = stage.pick(2)
    host, recorder = stage.hosts[member], stage.recorders[member]

    def is_reusing():
        return any(host.writes_over_old_bytes() or time.sleep(0.1) for _ in range(300))

    recorder.send_signal(signal.SIGUSR2)
    for _ in range(4):
        reusing = is_reusing()
        with stage.without_power(member, other) as details:
            details["reusing"] = reusing
    is_reusing()
    copied_at = time.time()
    host.copy_disk()
    stage.linger(LONGER_THAN_A_LEASE_S, 15)
    recorder.send_signal(signal.SIGUSR2)
    stage.expect_progress()
    with stage.down("rewind", member, copied_at=copied_at):
        host.rewind()


def wipe_after_trimming_on_full_disks(stage):
    """The origin's checkpoint must have been stored by the others, who had no room and then restarted."""
    (member,) = stage.pick(1)
    others = stage.others(member)

    def resize(full):
        return lambda: [stage.hosts[other].resize_disk(full) for other in others]

    with stage.fault("full", others, resize(True), resize(False)):
        stage.linger(20, 24)
        with stage.down("wipe", member):
            stage.linger(1, 2)
            with stage.down("kill", *others):
                resize(False)()
            stage.hosts[member].wipe()


def storm_around_a_huge_batch(stage):
    stage.random.choice(stage.recorders).send_signal(signal.SIGUSR1)
    stage.linger(1, 3)
    storm(stage)


def slow_a_disk(stage):
    (member,) = stage.pick(1)
    slow = stage.hosts[member].slow_disk
    with stage.fault("slow", [member], lambda: slow(True), lambda: slow(False)):
        stage.expect_signal("disk_slow", [member])
        stage.linger(8, 10)
        stage.expect_progress(member)


def fall_below_the_floor(stage):
    """The narrow member then loses its replicas too, and so stays behind on what it has delivered."""
    member, flooder = stage.pick(2)
    others = stage.others(member)
    stage.recorders[flooder].send_signal(signal.SIGUSR2)
    with stage.narrowed(member):
        stage.expect_signal(f"{member} is absent", others)
        stage.expect("demand", present=others, heard=[member])
        stage.recorders[flooder].send_signal(signal.SIGUSR2)
        with stage.down("wipe_replicas", member):
            stage.hosts[member].wipe("replicas")
        stage.linger(8, 10)
    stage.expect_progress()
    stage.expect_signal(f"{member} is absent", others, shown=False)


SHORT = (lose_power_everywhere, leave_one_link, kill_a_minority, wipe_what_nobody_has)
LONG = SHORT + (
    *(lose_the_quorum, restart_gently, lose_power_often, pause, storm),
    *(isolate, split_in_half, cut_one_way, lose_packets, kill_an_origin_that_few_hear),
    *(wipe, wipe_replicas, wipe_two),
    *(rewind, rewind_while_another_is_away),
    *(rot_while_running, damage_both_stores, damage_both_stores, fill_a_disk),
)
LAST = (
    *(fail_in_reused_segments, wipe_after_trimming_on_full_disks, storm_around_a_huge_batch),
    *(slow_a_disk, fall_below_the_floor),
)
