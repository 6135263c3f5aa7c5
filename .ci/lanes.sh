# Runs commands side by side, each on cores that no other has. .ci/run sources this, and defines clean_up and free_disk.

waiting=()                  # "CORES COMMAND...", in the order of the calls to lane
failed=()                   # a report for each lane that has
declare -A running=()       # by process id: "SECOND_OF_START CORE,CORE... COMMAND..."
idle=()                     # the cores of this process's affinity mask that no lane has
for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do
	mapfile -t -O "${#idle[@]}" idle < <(seq "${range%-*}" "${range#*-}")
done

# lane CORES COMMAND... adds a lane. A machine with fewer cores gives it all that it has. No word of the command may contain a space.
lane() { waiting+=("$(($1 < ${#idle[@]} ? $1 : ${#idle[@]})) ${*:2}"); }

# run_lanes runs the lanes that have been added, and prints the output of each as it ends.
run_lanes() {
	local pid
	logs=$(mktemp -d)
	trap 'stop_lanes; clean_up' EXIT
	while ((${#waiting[@]} + ${#running[@]})); do
		start_lanes_that_fit # in a condition, this would switch off "set -e" in every lane
		sleep 0.2
		for pid in "${!running[@]}"; do
			kill -0 "$pid" 2>/dev/null || report_lane "$pid"
		done
	done
	trap clean_up EXIT
	rm -r "$logs"
}

# check_lanes fails if any lane has, and repeats the first lines of its failures.
check_lanes() { ((${#failed[@]} == 0)) || { printf '\nFAILED: %s\n' "${failed[@]}"; exit 1; }; }

start_lanes_that_fit() {
	local i count command cores
	for i in "${!waiting[@]}"; do
		read -r count command <<<"${waiting[i]}"
		((count <= ${#idle[@]})) || break # if narrower lanes could pass it, a wide one would wait until the very end
		cores=$(IFS=,; echo "${idle[*]:0:count}")
		idle=("${idle[@]:count}")
		unset 'waiting[i]'
		start_lane "$cores" "$command"
	done
}

start_lane() {
	set -m # a process group of its own, so that stop_lanes reaches all that it starts
	(
		exec >"$logs/$BASHPID" 2>&1 </dev/null
		taskset -cp "$1" $BASHPID >/dev/null
		$2
	) &
	set +m
	running[$!]="$SECONDS $1 $2"
}

report_lane() {
	local pid=$1 outcome=passed began cores command
	wait "$pid" || outcome=FAILED
	read -r began cores command <<<"${running[$pid]}"
	unset 'running[$pid]'
	printf '\n== %s: %s in %d s on cores %s (at %d s, with %s free)\n' "$command" $outcome $((SECONDS - began)) "$cores" "$SECONDS" "$(free_disk)"
	cat "$logs/$pid"
	[ $outcome = passed ] || failed+=("$command"$'\n'"$(grep -aEv '^ *time=' "$logs/$pid" | grep -a -m4 -A3 -e '--- FAIL' | cut -c-300 || true)")
	idle+=(${cores//,/ })
}

stop_lanes() {
	local pid
	for pid in "${!running[@]}"; do kill -- "-$pid" 2>/dev/null || true; done
	rm -r "$logs"
}
