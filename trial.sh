#!/bin/bash
# Experiment: plays the variants on the lines of trial.txt that belong to this turn.
[ -x build/bin/tallyrun-lab ] || exit 0
turn=$(($(cat turn 2>/dev/null || echo 0) + 1)); echo $turn > turn
grep "^$turn " trial.txt | while read -r _ seed warmup measure flags knobs; do
  rm -f r.json /tmp/tell; touch /tmp/tell; chmod 666 /tmp/tell; [ "$flags" = - ] && flags=
  env K_TELL=/tmp/tell $(for k in $knobs; do echo K_$k; done) build/bin/tallyrun-lab run scenarios/five-continents.toml --seed $seed --warmup $warmup --measure $measure $flags --json r.json >/dev/null 2>err </dev/null
  python3 -c "
import json,statistics as S
j=json.load(open('r.json')); j=j.get('scores',j)
t=[list(map(float,l.split())) for l in open('/tmp/tell')][40:60]
print('$knobs:',*[round(j[k],3) if isinstance(j.get(k),float) else j.get(k) for k in 'share_of_optimum p50_ms p99_ms tentative_p99_ms core_s_per_gb wire_expansion idle_cores lab_valid'.split()],'|',*[S.median(c) for c in zip(*t)])" || tail -2 err
done
