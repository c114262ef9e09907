"""The journals of one run, merged, and the history that they tell."""

import bisect
import collections
import functools
import itertools
import json
import math

Place = collections.namedtuple("Place", "incarnation batch")

DOWN = {"kill", "stop", "power_loss", "wipe", "wipe_replicas", "rewind", "damage"}
ABSENT = DOWN | {"pause", "isolate"}
LOSES_OWN_STREAM = {"wipe", "rewind"}
LOSES_DATA = LOSES_OWN_STREAM | {"wipe_replicas", "damage", "rot"}
REMOVES = {"remove", "release"}
CLOSES = {"close", "release", "remove"}


def name_of(batch):
    """The producer, and its number for the batch."""
    return tuple(int(part) for part in batch.split(":")[:2])


def digest_of(batch):
    return batch.split(":")[2]


def quorum_of(count):
    return count - count // 3


class Events:
    """Events by kind. `skew_s` bounds the difference between any two journals' clocks."""

    def __init__(self, members, retention_s, skew_s=0):
        self.members, self.retention_s, self.skew_s = range(members), retention_s, skew_s
        self._events = collections.defaultdict(list)
        self._read_bytes = collections.Counter()
        self._doomed, self.liars = set(), set()

    def add(self, event):
        for field in ("cursor", "start", "first", "next"):
            if isinstance(event.get(field), dict):
                event[field] = {int(origin): value for origin, value in event[field].items()}
        if event["event"] in ("doomed", "liar"):
            self._doomed.add(event["origin"])
        if event["event"] == "liar":
            self.liars.add(event["origin"])
        kind = self._set_aside(event) if self._doomed and "member" in event else event["event"]
        self._events[kind, None].append(event)
        if "member" in event:
            self._events[kind, event["member"]].append(event)

    def _set_aside(self, event):
        """A guest that is forked on purpose has no one history, so only promise 24 judges its stream. A liar's is for 23."""
        if event["event"] == "status" and event["code"] == "OK":
            event["forked_on_purpose"] = [origin for origin in event["forked"] if origin in self._doomed]
            event["forked"] = [origin for origin in event["forked"] if origin not in self._doomed]
            for field in ("first", "next"):
                event[field] = {origin: at for origin, at in event[field].items() if origin not in self._doomed}
        concerned = {event["member"], event.get("origin"), *event.get("origins", ())}
        return "doomed " * bool(concerned & self._doomed and event["event"] != "exit") + event["event"]

    def read(self, folder):
        """Adds the lines that are new since the last call."""
        for path in sorted(folder.glob("*.jsonl")):
            with open(path, "rb") as file:
                file.seek(self._read_bytes[path])
                lines, end, _ = file.read().rpartition(b"\n")
            self._read_bytes[path] += len(lines) + len(end)
            for event in json.loads(b"[" + lines.replace(b"\n", b",") + b"]"):  # As one list, they share their keys.
                self.add(event)
        return self

    def all(self, kind, member=None):
        """One member's events are in the order of their ends."""
        return self._events[kind, member]

    def latest(self, kind, member, until):
        """Those that had ended by then, the last one first."""
        events = self.all(kind, member)
        count = bisect.bisect_right(events, until, key=lambda event: event["ended"])
        return (events[index] for index in reversed(range(count)))

    def ok(self, kind, member=None):
        return [event for event in self.all(kind, member) if event["code"] == "OK"]

    def faults(self, kinds, member, since=-math.inf, until=math.inf):
        """Those that may have touched the member at some time in that span."""
        return [
            fault
            for fault in self.all("fault")
            if (kinds is None or fault["kind"] in kinds)
            and member in fault["members"]
            and fault["began"] - self.skew_s <= until
            and fault["ended"] + self.skew_s >= since
        ]

    def stalled(self, member, since, until):
        """For how much of that span the member's clients were not run."""
        return sum(max(0, min(until, stall["ended"]) - max(since, stall["began"])) for stall in self.all("stall", member))

    def ordered_at(self, changes, origin):
        """The earliest that a node can have had a roster with one of these changes."""
        times = (r["began"] for r in self.all("roster") if r["change"] in changes and r["origin"] == origin)
        return min(times, default=math.inf) - self.skew_s

    def surely_during(self, fault, began, ended):
        return fault["applied"] + self.skew_s < began and ended < fault["lifted"] - self.skew_s


class Highest:
    """The highest value that had been seen by a given time."""

    def __init__(self, times_and_values):
        pairs = sorted(times_and_values)
        self._times = [time for time, _ in pairs]
        self._values = [0, *itertools.accumulate((value for _, value in pairs), max)]

    def by(self, time):
        return self._values[bisect.bisect_left(self._times, time)]


class Record(Events):
    """The events of a finished run."""

    @functools.cached_property
    def origins(self):
        """The members, who stay from first to last, and the guests."""
        listed = (origin for status in self.ok("status") for origin in status["next"])
        return sorted({*self.members, *listed, *(attempt["member"] for attempt in self.all("submit"))})

    @functools.cached_property
    def history(self):
        """For each origin and sequence, what was first seen there by any reader."""
        streams = collections.defaultdict(dict)
        for run in self.all("run"):
            for sequence, batch in enumerate(run["batches"], run["first"]):
                if sequence not in streams[run["origin"]]:
                    streams[run["origin"]][sequence] = Place(run["incarnation"], batch)
        return streams

    @functools.cached_property
    def sequence_of(self):
        """By origin and name."""
        return {
            (origin, name_of(place.batch)): sequence
            for origin, stream in self.history.items()
            for sequence, place in stream.items()
        }

    @functools.cached_property
    def attempts(self):
        """By origin and batch."""
        attempts = collections.defaultdict(list)
        for attempt in self.all("submit"):
            attempts[attempt["member"], attempt["batch"]].append(attempt)
        for run in self.all("payments"):
            for place in self.history[run["member"]].values():
                if digest_of(place.batch) in run["texts"]:
                    attempts[run["member"], place.batch].append(run)
        return dict(attempts)

    @functools.cached_property
    def saved(self):
        """For each origin, how far receipts had shown its lasting stream to reach."""
        return {
            origin: Highest(
                (attempt["ended"], attempt["receipt"][2])
                for attempt in self.ok("submit", origin)
                if self.lasted(attempt["receipt"])
            )
            for origin in self.origins
        }

    def end_of(self, origin):
        return max(self.history[origin], default=0)

    def lasted(self, receipt):
        origin, incarnation, sequence, digest = receipt
        place = self.history[origin].get(sequence)
        return bool(place) and (place.incarnation, digest_of(place.batch)) == (incarnation, digest)

    def first_sent(self, origin, batch):
        attempts = self.attempts.get((origin, batch), [])
        return min((attempt["began"] for attempt in attempts), default=math.inf)

    def sent_at(self, origin, sequence):
        place = self.history[origin].get(sequence)
        return self.first_sent(origin, place.batch) if place else math.inf
