#!/usr/bin/env bash
# surge.sh ROWLOCK TIMES SECONDS [GENERATORS [FIRST_CORE]]
# Offers a one-core owner TIMES its peak. One process cannot offer that, so each of several generators gets four cores.
# Their cores are kept busy throughout. On a host with two threads a core, the owner would otherwise be faster at its peak than in the surge.
set -eu
rowlock=$1 times=$2 seconds=$3 generators=${4:-7} core=${5:-0} addr=127.0.0.1:23500 dir=$(mktemp -d)
taskset -c "$core" "$rowlock" node --single --dir "$dir/node" --listen $addr >"$dir/log" 2>&1 &
node=$!
trap 'kill $node; wait $node; rm -r "$dir"' EXIT
until "$rowlock" status --addr $addr 2>/dev/null | grep -q ': ready'; do sleep 0.2; done

together() {
	local at=$(($(date +%s) + 2)) all=()
	for ((i = 0; i < generators; i++)); do
		"$rowlock" bench "$@" --addr $addr --clients 1 --keep-awake --seed 1 --warmup 500ms --start-at $at --generator "$i/$generators" \
			--generator-cores $((core + 1 + 4 * i))-$((core + 4 + 4 * i)) --save "$dir/$i.json" >/dev/null &
		all+=($!)
	done
	wait "${all[@]}"
	"$rowlock" bench merge "$dir"/*.json
}
peak=$(together uniform --open 100 --duration 2s | awk '/^txn_per_s/ {print $2}')
together surge --peak "$peak" --surge "$times" --fault-at 1s --stall "${seconds}s" --duration $((seconds + 4))s
