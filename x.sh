#!/bin/bash
# Throwaway: X_OLD syncs as 0.4.0 did, and X_UNSTORED publishes a commit before it is stored, as 0.3.0 did.
cp scenarios/five-continents.toml slow.toml
echo "
[[events]]
at_s = 0
do = \"slow_disk\"
sites = [$(seq -s, 0 59)]
sync_ms = 10
for_s = 8" >> slow.toml
sed -i 's/^measure_s.*/measure_s = 8/; s/^warmup_s.*/warmup_s = 8/' slow.toml
run() { rm -f r.json; env $2 timeout 60 build/bin/tallyrun-lab run $3 --warmup 8 --measure 8 --json r.json >log 2>&1
  python3 -c "
import json;r=json.load(open('r.json'));print('$1',{k:round(v,3) for k,v in r.items() if k in ('share_of_optimum','p50_ms','p99_ms','violations') and not isinstance(v,dict) or 'cores' in k and isinstance(v,float)})" 2>/dev/null || tail -c 200 log; }
F=scenarios/five-continents.toml
run old X_OLD=1 $F; run new X=1 $F; run unstored X_UNSTORED=1 $F; run new10 X=1 slow.toml
# X_SCRUB=1 scrubs as much as a store with a day of streams would, and 2 for at most an eighth of the time.
for s in 0 1 2; do X_SCRUB=$s timeout 60 build/bin/tallyrun-lab member-on-disk --warmup 6 --measure 8 --retention 5 --log n.log >log 2>&1
echo "S$s" $(grep -E '^  (the disk|in |its own|out|delivery)' log | grep -oE 'writes [0-9]+|[0-9]+ of 690|saving.*|[0-9]+ MB/s to a|adds.*' ) $(grep -a XS n.log | tail -4 | cut -c3- | tr '\n' ,); rm -f n.log; done
