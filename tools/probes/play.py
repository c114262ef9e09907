#!/usr/bin/python3
"""One host's part of a run of the lab on several machines. The first host lays the network out, and serves files.

usage: play.py --index I --hosts A,B,.. --work DIR --results DIR --programs DIR RUN...
A run is NAME:PROGRAM[:key=value...]. Keys: late (hosts, joined by +), what (nodes, host or cores), stop, period (ms),
warmup, measure, seed, scenario, and in capitals any variable of the environment.
"""
import argparse, glob, json, os, pickle, random, shutil, signal, subprocess as sp, sys, threading, time, urllib.request
import phases

parser = argparse.ArgumentParser()
for option in ("index", "hosts", "work", "results", "programs"): parser.add_argument("--" + option)
parser.add_argument("runs", nargs="+")
args = parser.parse_args()
hosts, index = args.hosts.split(","), int(args.index)
lab, shelf = f"{args.programs}/lab", f"{args.work}/shelf"


def put(name, data):
    open(f"{shelf}/{name}.part", "wb").write(data)
    os.rename(f"{shelf}/{name}.part", f"{shelf}/{name}")


def get(host, name, patience=100):
    for _ in range(patience * 4):
        try: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{host}:7390/{name}", timeout=30).read()
        except OSError: time.sleep(0.25)
    raise SystemExit(f"{host} has no {name}")


def children(pid):
    return [int(p) for f in glob.glob(f"/proc/{pid}/task/*/children") for p in open(f).read().split()]


def stall(pids, stop, period, seed, done):
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    draw = random.Random(seed)
    while not done.wait(draw.uniform(0, 2) * (period - stop)):
        try:
            for pid in pids: os.kill(pid, signal.SIGSTOP)
            time.sleep(stop)
            for pid in pids: os.kill(pid, signal.SIGCONT)
        except ProcessLookupError:
            pass


# Takes one core for that part of the time, in slices, ahead of everything else.
HOG = """import os,sys,time,random
core,stop,period=int(sys.argv[1]),float(sys.argv[2]),float(sys.argv[3])
os.sched_setaffinity(0,{core}); os.sched_setscheduler(0,os.SCHED_FIFO,os.sched_param(50))
while True:
    time.sleep(random.uniform(0,2)*(period-stop)); end=time.monotonic()+stop
    while time.monotonic()<end: pass"""


def play(run):
    name, program, *pairs = run.split(":")
    keys = dict(pair.split("=") for pair in pairs)
    folder = f"{args.work}/run"
    shutil.rmtree(folder, ignore_errors=True)
    probes = "/dev/shm/probes"
    shutil.rmtree(probes, ignore_errors=True)
    os.makedirs(folder), os.makedirs(probes)
    env = {**os.environ, **{k: v for k, v in keys.items() if k.isupper()}, "PROBES": probes}
    warmup, measure = int(keys.get("warmup", 40)), int(keys.get("measure", 40))
    setup = [f"scenarios/{keys.get('scenario', 'two-hundred-full')}.toml", "--warmup", str(warmup), "--measure", str(measure),
             "--seed", keys.get("seed", "1"), "--network", f"{folder}/net"]
    program, lab = f"{args.programs}/{program}", f"{args.programs}/{keys.get('lab', 'lab')}"
    if index == 0:
        dealt = sp.check_output([lab, "layout", *setup, "--hosts", args.hosts, "--emulated"], env=env)
        put(f"{name}.net", sp.check_output(["tar", "czS", "-C", folder, "net"]))
        put(f"{name}.dealt", dealt)
    sites = get(hosts[0], f"{name}.dealt").decode().splitlines()[index].split()[1]
    if index > 0: sp.run(["tar", "xz", "-C", folder], input=get(hosts[0], f"{name}.net"), check=True)
    if "LEVEL" in keys:
        for site in sites.split(","):
            shutil.rmtree(f"{folder}/net/site{site}/data")
            sp.run([program, "member", "format", "--config", f"{folder}/net/site{site}/node.toml"], check=True, stdout=sp.DEVNULL)
    put(f"{name}.ready", b"")
    if index == 0:
        for host in hosts: get(host, f"{name}.ready")
        put(f"{name}.start", str(time.time() + 9).encode())
    start = get(hosts[0], f"{name}.start").decode()
    host = sp.Popen([lab, "host", *setup, "--hosts", args.hosts, "--name", hosts[index], "--program", program],
                    stdout=open(f"{folder}/usage", "w"), env=env)
    time.sleep(3)
    drive = sp.Popen([lab, "drive", *setup, "--sites", sites, "--clock", f"{hosts[0]}:7399", "--start", start,
                      "--history", f"{folder}/part", "--patience", "4"], env=env, stdout=sp.DEVNULL, stderr=open(f"{folder}/drive.log", "w"))
    done, hogs, what = threading.Event(), [], keys.get("what", "nodes")
    time.sleep(max(0, float(start) - time.time()))
    if str(index) in keys.get("late", "").split("+"):
        stop, period = float(keys.get("stop", 60)) / 1e3, float(keys.get("period", 100)) / 1e3
        if what == "cores":
            hogs = [sp.Popen([sys.executable, "-c", HOG, str(core), str(stop), str(period)]) for core in os.sched_getaffinity(0)]
        else:
            pids = children(host.pid) + ([host.pid, drive.pid] if what == "host" else [])
            threading.Thread(target=stall, args=(pids, stop, period, f"{index} {keys.get('seed')}", done)).start()
    time.sleep(warmup + measure + 3)
    done.set()
    for hog in hogs: hog.kill(), hog.wait()
    if drive.wait() != 0: print(open(f"{folder}/drive.log").read()[-400:])
    put(f"{name}.part_", open(f"{folder}/part", "rb").read())
    for other in hosts: get(other, f"{name}.ready")
    if index == 0:
        for i, other in enumerate(hosts): open(f"{folder}/part{i}", "wb").write(get(other, f"{name}.part_"))
        put(f"{name}.over", b"")
    get(hosts[0], f"{name}.over")
    host.terminate(), host.wait()
    usage = [json.loads(line) for line in open(f"{folder}/usage") if line.endswith("\n")]
    digest = phases.digest(probes, usage, float(start), warmup, measure)
    digest["idle_origins"] = {site: open(f"{folder}/net/site{site}/node.log").read()[-700:] for site in digest["sites"] if site not in digest["origins"]}
    put(f"{name}.digest", pickle.dumps(digest))
    if index > 0: return
    check = sp.Popen([lab, "check", *glob.glob(f"{folder}/part?*"), "--json", f"{folder}/report.json"], env=env, stdout=sp.DEVNULL)
    digests = [pickle.loads(get(other, f"{name}.digest")) for other in hosts]
    check.wait()
    report = json.load(open(f"{folder}/report.json"))
    late = [int(i) for i in keys.get("late", "").split("+") if i]
    with open(f"{args.results}/{name}.txt", "w") as out:
        print("==", run, file=out)
        print({key: report.get(key) for key in ("share_of_optimum", "worst_origin_share", "p50_ms", "p99_ms", "violations", "clock_error_ms", "floor_p99_ms")}, file=out)
        for d in digests:
            for site, log in d["idle_origins"].items(): print("saved nothing:", site, log, file=out)
        phases.tell(digests, late, warmup, measure, out)
    with open(f"{args.results}/{name}.states", "w") as out:
        for i, digest in enumerate(digests):
            for site, at, text in digest["states"]: print(i, site, f"{at:.1f}", text, file=out)
    sp.run(["gzip", "-f", f"{args.results}/{name}.states"])
    print(open(f"{args.results}/{name}.txt").read(), flush=True)


shutil.rmtree(shelf, ignore_errors=True)
os.makedirs(shelf)
helpers = [sp.Popen([sys.executable, "-m", "http.server", "7390", "-d", shelf], stdout=sp.DEVNULL, stderr=sp.DEVNULL)]
if index == 0: helpers.append(sp.Popen([lab, "clock"], stdout=sp.DEVNULL))
try:
    for run in args.runs: play(run)
    if index == 0: put("end", b""), time.sleep(1)
    else: get(hosts[0], "end")
finally:
    for pid in children(os.getpid()): os.kill(pid, signal.SIGCONT), os.kill(pid, signal.SIGTERM)
