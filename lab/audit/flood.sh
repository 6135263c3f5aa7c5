#!/usr/bin/env bash
# The flood with breaks, at a starved owner: see "An overloaded owner" in journal/checking-the-promises.md. It needs Linux, and takes 75 s.
#
#	lab/audit/flood.sh ROWLOCK AUDIT FIRST_CORE LAST_CORE
#
# Two owners have a fifth of the first two cores. The coordinators, which own nothing, and four client processes have the others.
set -u
rowlock=$1 audit=$2 starved="$3 $(($3 + 1))" others=$(($3 + 2))-$4
dir=$(mktemp -d) port=$((21000 + $3 * 10)) nodes=0 running=() clients=()
seeds=127.0.0.1:$port,127.0.0.2:$port,127.0.0.3:$port
stop() { kill -9 "${running[@]}" && wait; } 2>/dev/null
trap stop EXIT

# node CORES NICENESS CAPACITY
node() {
	nodes=$((nodes + 1))
	taskset -c "$1" nice -n "$2" "$rowlock" node --dir "$dir/n$nodes" --listen "127.0.0.$nodes:$port" \
		--cluster flood --join "$seeds" --capacity "$3" >"$dir/n$nodes.log" 2>&1 &
	running+=($!)
}

shards_of_first_owner() {
	for table in {0..15}; do "$rowlock" owner --addr "127.0.0.1:$port" --table "$table" --json; done 2>/dev/null | grep -c 127.0.0.4
}

for _ in 1 2 3; do node "$others" 0 0; done
for core in $starved; do node "$core" 7 1; done
sleep 1
"$rowlock" init --shards 16 --budget 8 ${seeds//,/ } >/dev/null || exit
for _ in {1..100}; do [ "$(shards_of_first_owner)" = 8 ] && break || sleep 0.3; done
for core in $starved; do
	taskset -c "$core" sh -c 'while :; do :; done' &
	running+=($!)
done
sleep 1

# The flood begins after 15 s. Each process is cut off for 0.9 s four times in it, a second after the one before.
mkdir "$dir/record"
for i in 1 2 3 4; do
	{
		sleep $((17 + i))
		for _ in 1 2 3 4; do echo cut 900000000 && sleep 8; done
		sleep $((11 - i))
	} | taskset -c "$others" "$audit" --client $i --addr "$seeds" --binary "$rowlock" --dir "$dir/record" \
		--seed 7 --rate 400 --flood 4000 --duration 40s >"$dir/client$i.log" 2>&1 &
	clients+=($!)
done
wait "${clients[@]}"
stop && trap - EXIT
taskset -c "$others" "$audit" --dir "$dir/record" || { echo "the record and the logs are in $dir"; exit 1; }
rm -r "$dir"
