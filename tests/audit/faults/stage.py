"""What the episodes are played with: hosts, wires, chance, and the declaring of faults."""

import contextlib
import signal
import time

PATIENCE_S = 120


class Stage:
    def __init__(self, hosts, recorders, wires, random, journal, shows):
        self.hosts, self.recorders, self.wires, self.random = hosts, recorders, wires, random
        self.members = list(range(len(hosts)))
        self.copied_at = {}
        self.operator = None
        self.releases = ()  # Their programs, the newest last.
        self.is_ordered = False
        self.note, self.shows = journal.note, shows

    def pick(self, count):
        return self.random.sample(self.members, count)

    def spare(self):
        """So many may be away, and the rest are still a quorum: two thirds."""
        return len(self.members) // 3

    def others(self, *members):
        return [member for member in self.members if member not in members]

    def linger(self, least_s, most_s):
        time.sleep(self.random.uniform(least_s, most_s))

    @staticmethod
    def wait_until(condition):
        deadline = time.monotonic() + PATIENCE_S
        while not (met := condition()) and time.monotonic() < deadline:
            time.sleep(0.5)
        return met

    @contextlib.contextmanager
    def fault(self, kind, members, do, undo, **details):
        """From `began` to `ended` it may be in force; from `applied` to `lifted` it surely is."""
        began = time.time()
        do()
        applied = time.time()
        yield details
        lifted = time.time()
        undo()
        times = {"began": began, "applied": applied, "lifted": lifted}
        self.note("fault", kind=kind, members=members, **times, **details)

    def expect_progress(self, *absent):
        """Keeps things as they are until the others have saved and delivered, or patience ends."""
        present = self.others(*absent)
        return self.expect("demand", present=present) and (not self.is_ordered or self.expect("ordering", present=present))

    def expect_signal(self, word, present, shown=True):
        """Likewise, until the status of each member named says this, or no longer does."""
        return self.expect("signal", word=word, present=list(present), shown=shown)

    def expect(self, kind, **fields):
        demand = {"began": time.time(), **fields}

        def is_met():
            demand["ended"] = time.time()
            time.sleep(0.1)  # For the recorders to write down what happened until then.
            return self.shows(kind, demand)

        met = self.wait_until(is_met)
        self.note(kind, **demand)
        return met

    def _each(self, members, act):
        return lambda: [act(self.hosts[member]) for member in members]

    def down(self, kind, *members, how=signal.SIGKILL, **details):
        stop = self._each(members, lambda host: host.stop(how))
        return self.fault(kind, members, stop, self._each(members, lambda h: h.start()), **details)

    @contextlib.contextmanager
    def without_power(self, *members):
        self._each(members, lambda host: host.send(signal.SIGSTOP))()  # All in the same instant.
        with self.down("power_loss", *members) as details:
            details["undone"] = sum(self.hosts[m].drop_unsynced(self.random) for m in members)
            yield details

    def paused(self, *members):
        pause = self._each(members, lambda host: host.send(signal.SIGSTOP))
        resume = self._each(members, lambda host: host.send(signal.SIGCONT))
        return self.fault("pause", members, pause, resume)

    def isolated(self, *members):
        """They can still talk among themselves."""
        return self.cut("isolate", members, lambda: self.wires.separate(members, self.others(*members)))

    def narrowed(self, member):
        wires = self.wires
        return self.fault("narrow", [member], lambda: wires.narrow_downlink(member), lambda: wires.widen_downlink(member))

    def cut(self, kind, members, do):
        return self.fault(kind, members, do, self.wires.heal)
