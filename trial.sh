#!/bin/bash
# usage: trial.sh cores "VAR=x ..." [flags]; prints one line, and with VERBOSE the traces and a profile of a bad run
cores=$1 vars=$2; shift 2; d=$(mktemp -d); bin=$PWD/rl
env $vars TRACE=$d taskset -c $cores timeout 40 $bin bench rough-night --duration 8s "$@" > $d/o 2>&1 & t=$!
if [ -n "$PROF" ]; then sleep $PROF; g=$(pgrep -P $t); i=0
for p in $(pgrep -P $g); do a=$(tr '\0' ' ' < /proc/$p/cmdline | grep -oE -- '--http[= ][0-9.:]+' | grep -oE '[0-9.]+:[0-9]+'); i=$((i+1)); [ -n "$a" ] && curl -s -o $d/n$i.prof "http://$a/debug/pprof/profile?seconds=2" & done; fi
wait
{ echo "[$vars] $(grep -E '^(pile|pile_gone_s|elsewhere_p99_us|elsewhere_before_p99_us|bystander_p99_us) ' $d/o | tr -s ' ' | sed 's/elsewhere/e/;s/_p99_us//' | tr '\n' ' ')"
if [ -n "$VERBOSE" ] && [ $(awk "/^elsewhere_p99_us/{print int(\$2)}" $d/o) -gt $VERBOSE ]; then grep -o "lost shards .[0-9]*" $d/o; grep -E "^ +[3-7] " $d/o | tr -s " " | cut -d" " -f4-7,10 | tr "\n" "|"; echo; for f in $d/*.trace; do cut -d" " -f23-34 $f; echo; done | grep .; fi
if [ -n "$PROF" ]; then go tool pprof -top -cum $d/n*.prof 2>/dev/null | awk 'NR>7{print $4,$6}' | sed -E 's/ .*[./]/ /' | head -${TOP:-90} | tr '\n' ' '; fi; } > $d/out; cat $d/out
