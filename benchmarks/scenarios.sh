#!/bin/bash
# Runs scenarios in turn on one local cluster of four replicas, and prints one line of figures for each.
#
#   benchmarks/scenarios.sh WORKLOAD SCALE MEMORY SCENARIO...
#
# A scenario is NAME:READ_RATE:WRITE_RATE[:WARM_UP], such as plain:2500:20000 or plain:max:20000:30. A read rate such as 70% is that share
# of the first scenario's. The names:
#
#   plain, bypass   the workload as it is, with and without the join index
#   uniform         topic timelines only, all topics equally often
#   small           pages of 20
#   viral-N         one post that gains N likes a minute and starts a third of the sessions; viral-0 has none
#   spread          reads go to all replicas; in the scenarios above they go to the first
#   lag             like spread, and a follower executes each block 3 s late
#   lag-leader      the same for the leader
#   kill            like spread, and a follower is killed halfway; it must come last, like the next two
#   kill-leader     the same for the leader
#   pause           the same with SIGSTOP, which, like a power loss, closes no connection
#
# DURATION and WARM_UP set the seconds of each scenario, and REPLICA_PROCESSORS each replica's GOMAXPROCS.
# PROOFJOIN names a binary to run in place of this checkout's, such as another version's, which cannot run the lag scenarios.
# RESULTS_DIRECTORY receives each scenario's JSON summary, as 1.json, 2.json and so on. With PROFILE_DELAY, it also receives
# CPU profiles: the generator's, and the first replica's from that second of the scenario on, with its metrics before and after.
# A line ends with the steal time, in cores: how long a virtual machine's vCPUs waited for their host during the scenario.
# It needs Linux, Go, curl and jq.
set -euo pipefail
workload=$(realpath "$1") scale=$2 memory=$3
shift 3
duration=${DURATION:-20}
directory=$(mktemp -d)
cluster=$directory/cluster proofjoin=${PROOFJOIN:-$directory/proofjoin}
results_directory=${RESULTS_DIRECTORY:-$directory}
process_ids=()
trap 'kill -9 "${process_ids[@]}" 2>/dev/null || true; rm -rf "$directory"' EXIT

# The tag adds the delay that the lag scenario needs.
[[ ${PROOFJOIN:-} ]] || go build -C "$(dirname "$0")/.." -tags faultinjection -o "$proofjoin" ./cmd/proofjoin
"$proofjoin" cluster init --dir "$cluster" --replicas 4 --workload "$workload" --scale "$scale" \
	--memory "$memory" --link-state >"$directory/log" 2>&1 || { cat "$directory/log" >&2; exit 1; }
for index in 0 1 2 3; do
	GOMAXPROCS=${REPLICA_PROCESSORS:-} "$proofjoin" serve --dir "$cluster/replica-$index" >"$directory/replica-$index.log" 2>&1 &
	process_ids+=($!)
	disown
done
mapfile -t endpoints < <(jq -r '.endpoints[]' "$cluster/cluster.json")
for endpoint in "${endpoints[@]}"; do
	curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null "$endpoint/ready"
done

read_steal_ticks() { awk '$1 == "cpu" { print $9 }' /proc/stat; }
find_leader() { curl --silent "${endpoints[0]}/v1/status" | jq .leader; }
find_follower() { echo $((($(find_leader) + 3) % 4)); }
delay_replica() { echo '{"execution_delay": 3000000000}' >"$cluster/replica-$1/faults.json"; }

signal_replica() {
	sleep $((warm_up + duration / 2))
	kill "-$1" "${process_ids[$2]}"
}

profile_replica() {
	local admin_address prefix=$results_directory/$run
	admin_address=$(jq -r .admin_listen "$cluster/replica-0/replica.json")
	until grep -qE 'warming up|sending' "$directory/log"; do sleep 0.2; done
	sleep "$PROFILE_DELAY"
	curl --silent --output "$prefix.before.txt" "$admin_address/metrics"
	"$proofjoin" profile --dir "$cluster/replica-0" 'profile?seconds=10' >"$prefix.replica.pprof"
	curl --silent --output "$prefix.after.txt" "$admin_address/metrics"
}

print_figures() {
	local run=$1 scenario=$2 index earlier=()
	for ((index = 1; index < run; index++)); do earlier+=(--earlier "$directory/$index.report"); done
	"$proofjoin" bench merge --json "${earlier[@]}" "$directory/$run.report" 2> >(grep -v '^checking' >&2) |
		tee "$results_directory/$run.json" | jq -r --arg scenario "$scenario" --argjson steal_ticks "${steal_ticks_per_second[run]}" '
		def join_rounded(digits): map(. * digits | round / digits) | join("/");
		"\($scenario) feeds,writes \([.feeds_per_second, .writes_per_second] | join_rounded(1))" +
		" per-cpu \(.feeds_per_server_cpu_second | round) cores \([.replicas[].cores, .generator_cores] | join_rounded(100))" +
		" read \([.read_p50_ms, .read_p99_ms, .read_p999_ms, ([.timeline[].read_p99_ms] | max)] | join_rounded(10))" +
		" write \([.write_p50_ms, .write_p99_ms] | join_rounded(1)) age \(.root_age_p99_ms | round)" +
		" proof \([.proof_bytes_median, .proof_bytes_mean, .proof_bytes_p99] | join_rounded(1)) verify \(.verify_us_median | round)" +
		" response \(.response_bytes_mean | round) resident-MB \(.replicas[0].resident_bytes / 1e6 | round) meets-target \(.meets_target)" +
		" failed \(.read_failures)/\(.write_failures) wrong \(.wrong_answers)/\(.answers_compared) steal \($steal_ticks / 100)"'
}

run=0 steal_ticks_per_second=()
for scenario in "$@"; do
	IFS=: read -r name read_rate write_rate warm_up <<<"$scenario"
	warm_up=${warm_up:-${WARM_UP:-5}}
	[[ $read_rate != *% ]] || read_rate=$(jq ".offered_read_rate * ${read_rate%\%} / 100 | round" "$directory/1.summary")
	filter=. flags=(--read-replicas 1)
	case $name in
	plain) ;;
	bypass) flags+=(--bypass-join-index) ;;
	uniform) filter='.reads.mix = {topic_timeline: 100, author_timeline: 0, liked_posts: 0} | .reads.topic_skew = {exponent: 0, offset_ratio: 0}' ;;
	small) filter='.reads.page_sizes = [20]' ;;
	viral-0) filter='.viral.post_count = 0' ;;
	viral-*) filter=".viral += {post_count: 1, likes_per_minute: ${name#viral-}, read_probability: 0.33}" ;;
	spread) flags=() ;;
	lag) flags=() && delay_replica "$(find_follower)" ;;
	lag-leader) flags=() && delay_replica "$(find_leader)" ;;
	kill) flags=() && { signal_replica KILL "$(find_follower)" & } ;;
	kill-leader) flags=() && { signal_replica KILL "$(find_leader)" & } ;;
	pause) flags=() && { signal_replica STOP "$(find_follower)" & } ;;
	*) echo "scenario name is $name, expected one of those listed in $0" >&2 && exit 2 ;;
	esac
	jq "$filter" "$workload" >"$directory/workload.json"
	((run += 1))
	if [[ ${PROFILE_DELAY:-} ]]; then
		flags+=(--cpu-profile "$results_directory/$run.generator.pprof")
		: >"$directory/log"
		profile_replica &
		process_ids+=($!)
	fi
	start_ticks=$(read_steal_ticks) start_seconds=$SECONDS
	# This run's own check lacks the earlier runs' writes, so print_figures repeats it with them.
	"$proofjoin" bench --cluster "$cluster/cluster.json" --key "$cluster/admin.key" --workload "$directory/workload.json" \
		--scale "$scale" --read-rate "$read_rate" --write-rate "$write_rate" --warm-up "${warm_up}s" --duration "${duration}s" \
		--run "$run" --report "$directory/$run.report" "${flags[@]}" --json >"$directory/$run.summary" 2>"$directory/log" || { cat "$directory/log" >&2; exit 1; }
	steal_ticks_per_second[run]=$((($(read_steal_ticks) - start_ticks) / (SECONDS - start_seconds)))
	echo '{}' | tee "$cluster"/replica-{0,1,2,3}/faults.json >/dev/null
done

# The checks come last, since a pause between scenarios would let compaction catch up.
kill -9 "${process_ids[@]}" 2>/dev/null || true
process_ids=()
for ((run = 1; run <= $#; run++)); do
	print_figures "$run" "${!run}" >"$directory/$run.line" &
	process_ids+=($!)
done
exit_status=0
for ((run = 1; run <= $#; run++)); do
	wait "${process_ids[run - 1]}" || exit_status=1
	cat "$directory/$run.line"
done
exit "$exit_status"
