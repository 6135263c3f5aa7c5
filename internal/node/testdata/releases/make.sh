#!/usr/bin/env bash
# Makes the stored folders of an earlier commit, for TestWhatAnEarlierReleaseStoredOpens: make.sh BINARY OUT.zip [external | shrunk]
# The zip has four nodes' folders, a backup, and the last fence of table 0. With "external" it needs etcd and etcdctl, and has that etcd's keys too.
# With "shrunk" the last node is stopped first, for long enough to be dropped as a keeper.
set -euo pipefail
rowlock=$(realpath "$1") out=$(realpath -m "$2") mode=${3:-}
external=${mode#shrunk}
cd "$(mktemp -d)"
addr() { echo 127.0.0.1:$((21100 + 10 * $1)); }
ready() { until "$rowlock" status --addr "$(addr 0)" 2>&1 | grep ': ready$' >/dev/null; do sleep .5; done; sleep 3; }
named=$("$rowlock" node --help | grep -c -- '--cluster ' || true) # before 0.1.0, a cluster had no name and no "rowlock init"
start() {
  nodes=()
  for i in 0 1 2 3; do
    flags=(--join "$(addr 0)")
    if ((named)); then flags+=(--cluster ledger); elif ((i == 0)); then flags=(--expect 4 --shards 4); fi
    [ -z "$external" ] || flags=(--etcd "$(addr 5)" --expect 4 --shards 4)
    "$rowlock" node --name n$i --dir n$i --listen "$(addr $i)" "${flags[@]}" 2>/dev/null &
    nodes+=($!)
  done
}
crash() { kill -STOP "${nodes[@]}"; kill -KILL "${nodes[@]}"; wait "${nodes[@]}" 2>/dev/null || true; }
if [ -n "$external" ]; then
  etcd --listen-client-urls "http://$(addr 5)" --advertise-client-urls "http://$(addr 5)" --listen-peer-urls "http://$(addr 6)" 2>/dev/null &
  trap "kill $!" EXIT
fi

start
((!named)) || "$rowlock" init "$(addr 0)" "$(addr 1)" "$(addr 2)" --shards 4 --expect 4
ready
for _ in 1 2; do crash; start; ready; done # each skips epochs
if [ "$mode" = shrunk ]; then kill "${nodes[3]}"; wait "${nodes[3]}"; unset 'nodes[3]'; sleep 70; fi
"$rowlock" table --addr "$(addr 0)" 7 --name accounts --budget 70
"$rowlock" backup --addr "$(addr 0)" backup.json
echo 'lock 0 1' | "$rowlock" shell --addr "$(addr 0)" | grep -oP 'fence \K\d+' >fence
"$rowlock" table --addr "$(addr 0)" 8 --budget 80 # so late that a database may not have it yet
crash

[ -z "$external" ] || etcdctl --endpoints "$(addr 5)" get --prefix /rowlock/ --write-out json >etcd.json
rm -f n?/etcd/member/wal/*.tmp
((!named)) || rm -rf n?/etcd # no later process reads these
python3 -m zipfile -c "$out" n? ./*.json fence
