"""Follows a sample of the blocks from their saving to their reading at each member."""
import bisect, collections, glob
from statistics import mean


def digest(folder, usage, start, warmup, measure):
    files = [[line.split() for line in open(path) if line.endswith("\n")] for path in glob.glob(f"{folder}/*.probe")]
    zero = next(int(f[0][3]) for f in files if f and f[0][0] == "Z")
    reads, offers, states, hops, saved, blocks = {}, {}, [], [], {}, {}
    for f in files:
        if f and f[0][0] == "Z":
            for kind, origin, sequence, at, more in f[1:]:
                if kind == "D": reads[int(more), int(origin), int(sequence)] = int(at) / 1e3
                else: offers[int(origin), int(sequence)] = (int(more) / 1e3, int(at) / 1e3)
    for f in files:
        site = next((int(w[1]) for w in f if w[0] == "S"), None)
        if site is None: continue
        ends, rest = collections.defaultdict(list), collections.defaultdict(list)
        for w in f:
            at = (int(w[3]) - zero) / 1e3
            if w[0] == "S": states.append((site, at / 1e3, " ".join(w[4:])))
            elif at < warmup * 1e3 - 2e3: continue
            elif w[0] == "H": hops.append((site, int(w[1]), int(w[4]), int(w[2]), at))
            else: ends[w[0], int(w[1])].append(int(w[2])), rest[w[0], int(w[1])].append((at, w))

        def first(kind, origin, end):
            i = bisect.bisect_left(ends.get((kind, origin), []), end)
            return rest[kind, origin][i] if i < len(ends.get((kind, origin), [])) else (None, None)
        for (kind, origin), events in list(rest.items()):
            if kind != "W": continue
            before = None
            for at, w in events:
                end, last = int(w[2]), int(w[4]) - 1
                batches, before = last - (before or last - 1), last
                if (end * 2654435761 >> 16) % 3: continue
                if origin == site:
                    if warmup * 1e3 <= at < (warmup + measure) * 1e3 and (site, last) in offers and batches > 0:
                        saved[origin, end] = (*offers[site, last], batches)
                    continue
                received, r = first("R", origin, end)
                if r is None: continue
                blocks[origin, end, site] = ((int(r[4]) - zero) / 1e3, received, at, first("Y", origin, end)[0], first("K", origin, end)[0],
                                             reads.get((site, origin, last)), int(r[5]), int(r[6]), int(r[7]))
    scored = [u for u in usage if start + warmup <= u["unix_s"] <= start + warmup + measure]
    a, b = scored[0], scored[-1]
    span = b["unix_s"] - a["unix_s"]
    use = {key: (b[key] - a[key]) / span for key in ("idle_s", "stolen_s", "lab_s", "packets", "packets_10ms_late", "bundles_lost")}
    for key in ("cpu_s", "uplink_drops", "downlink_drops", "uplink_bytes"):
        use[key] = sum(y[key] - x[key] for x, y in zip(a["sites"], b["sites"])) / span
    saving = [0] * (warmup + measure + 9)
    for due, at in offers.values(): saving[min(int(at / 1e3), len(saving) - 1)] += 1
    origins = {origin for (origin, _), (_, at) in offers.items() if warmup * 1e3 <= at < (warmup + measure) * 1e3}
    return dict(origins=origins, states=states, hops=hops, saved=saved, blocks=blocks, use=use, sites=[s["site"] for s in a["sites"]], saving=saving)


def at(values, part):
    values = sorted(values)
    return values[min(len(values) - 1, int(part * len(values)))] if values else float("nan")


def tell(digests, late, warmup, measure, out):
    say = lambda *words: print(*words, file=out)
    host_of = {site: i for i, d in enumerate(digests) for site in d["sites"]}
    uses = [d["use"] for d in digests]
    for key in ("stolen_s", "idle_s", "cpu_s", "lab_s", "bundles_lost", "uplink_drops", "downlink_drops"):
        worst = sorted(range(len(uses)), key=lambda i: uses[i][key] * (1 if key == "idle_s" else -1))[:4]
        say(f"{key}: median {at([u[key] for u in uses], .5):.2f}; worst", *(f"h{i}={uses[i][key]:.2f}" for i in worst), "; late", *(f"{uses[i][key]:.2f}" for i in late))
    say("most stolen:", *(f"h{i} " + " ".join(f"{k}={v:.2f}" for k, v in uses[i].items() if k.endswith("_s")) for i in sorted(range(len(uses)), key=lambda i: -uses[i]["stolen_s"])[:2]))
    late = late + [i for i, u in enumerate(uses) if u["stolen_s"] > 2 and i not in late]
    say("batches saved in each 5 s:", *(sum(sum(d["saving"][t:t + 5]) for d in digests) for t in range(0, warmup + measure, 5)))
    states = [(site, t, {k: float(v) for k, v in (p.split("=") for p in text.split())}) for d in digests for site, t, text in d["states"] if warmup <= t < warmup + measure]
    if not states: return
    tight = [s for _, _, s in states if s["least"] < s["each"]]
    say(f"a receiver is the limit in {len(tight) / len(states):.2f} of the plans; by hosts", collections.Counter(host_of[int(s["by"])] for s in tight).most_common(4))
    for label, group in (("late", [x for x in states if host_of[x[0]] in late]), ("rest", [x for x in states if host_of[x[0]] not in late])):
        if not group: continue
        by_site = collections.defaultdict(list)
        for site, _, s in group: by_site[site].append(s)
        counters = ("lost", "requests", "rerouted", "repair", "control")
        say(label, *(f"{k}={at([s[k] for _, _, s in group], .1):.0f}/{at([s[k] for _, _, s in group], .5):.0f}/{at([s[k] for _, _, s in group], .9):.0f}"
                     for k in group[0][2] if k not in counters + ("by", "why", "muted", "behind", "hub")),
            *(f"{k}={mean(s[k] for _, _, s in group):.2f}" for k in ("muted", "behind", "hub")),
            "why", dict(collections.Counter(int(s["why"]) for _, _, s in group)),
            *(f"{k}/s={mean(v[-1][k] - v[0][k] for v in by_site.values()) / measure:.1f}" for k in counters))
    saved = {k: v for d in digests for k, v in d["saved"].items()}
    hops, readers = collections.defaultdict(list), collections.defaultdict(list)
    for d in digests:
        for relay, origin, begin, end, t in d["hops"]: hops[relay, origin].append((begin, end, t))
        for (origin, end, site), row in d["blocks"].items():
            if (origin, end) in saved and None not in row: readers[origin, end].append((row[5], site, row))
    ways = {"last": [], "last punctual": [], "90%": []}
    troubled = set(late) | {i for i, u in enumerate(uses) if u["stolen_s"] > 2}
    for (origin, end), rows in readers.items():
        due, zero, batches = saved[origin, end]
        rows.sort()
        punctual = [r for r in rows if host_of[r[1]] not in troubled]
        for label, (read, site, row) in (("last", rows[-1]), ("last punctual", (punctual or rows)[-1]), ("90%", rows[len(rows) * 9 // 10])):
            arrived, received, stored, synced, committed, _, leg, sender, offset = row
            hop = min((t for b, e, t in hops[sender, origin] if b <= offset < e), default=zero) if leg == 1 else arrived
            way = dict(saving=zero - due, first_hop=hop - zero if leg < 3 else 0, relay=arrived - hop, repair=arrived - zero if leg >= 3 else 0,
                       socket=received - arrived, store=stored - received, sync=synced - stored, votes=max(0, committed - synced), reading=read - max(committed, synced))
            spread = [[at([r[2][k] for r in rows], p) - zero for p in (.5, .9, 1)] for k in (1, 3, 4, 5)] if label == "last" else None
            ways[label] += [(read - zero, site, origin, sender, leg, way, spread)] * batches
    for label, rows in ways.items():
        rows.sort(key=lambda r: r[0])
        say(f"{label}: p50 {at([r[0] for r in rows], .5):.0f} p90 {at([r[0] for r in rows], .9):.0f} p99 {at([r[0] for r in rows], .99):.0f} n={len(rows)}")
        for name, low, high in (("typical", .45, .55), ("slowest 2%", .98, 1)):
            part = rows[int(low * len(rows)):int(high * len(rows))]
            share = lambda k: f"{mean(host_of[r[k]] in troubled for r in part):.2f}"
            say(f"  {name}:", *(f"{k}={mean(r[5][k] for r in part):.0f}" for k in part[0][5]), f"| repaired {mean(r[4] >= 3 for r in part):.2f} troubled reader {share(1)} origin {share(2)} sender {share(3)}",
                "reader hosts", collections.Counter(host_of[r[1]] for r in part).most_common(3), "origin hosts", collections.Counter(host_of[r[2]] for r in part).most_common(2))
            if label == "last":
                say("    received; synced; committed; read:", "; ".join(" ".join(f"{at([r[6][k][p] for r in part], .5):.0f}" for p in range(3)) for k in range(4)))
