#!/usr/bin/env bash
# Starts exactly a quorum of VOTER_COUNT voters, and prints the writes/s that they take without and with a flood of feeds at each.
#
#   benchmarks/bare_quorum.sh DIRECTORY WRITE_RATE...
#
# Voter N and its flood run on processor FIRST_CPU + N modulo CPU_COUNT. DIRECTORY is loaded on first use, and belongs in
# a tmpfs, because the voters would share a disk. FLOOD is a build of benchmarks/flood.
set -euo pipefail
directory=$1
shift
: "${PROOFJOIN:=proofjoin}" "${FLOOD:=flood}" "${WORKLOAD:=workloads/large-app.json}" "${SCALE:=0.001}" "${MEMORY:=256MiB}" "${BASE_PORT:=20000}"
: "${VOTER_COUNT:=60}" "${FIRST_CPU:=0}" "${CPU_COUNT:=31}" "${GENERATOR_CPUS:=31}" "${DURATION:=15}" "${CONNECTIONS:=500}"

if [[ ! -d $directory ]]; then
  "$PROOFJOIN" cluster init --dir "$directory" --replicas "$VOTER_COUNT" --link-state --workload "$WORKLOAD" --scale "$SCALE" --memory "$MEMORY" --base-port "$BASE_PORT" >/dev/null 2>&1
fi
mapfile -t urls < <(jq -r ".endpoints[:$((VOTER_COUNT / 2 + 1))][]" "$directory/cluster.json")
replica_ids=()
trap 'kill "${replica_ids[@]}"; wait' EXIT
for index in "${!urls[@]}"; do
  taskset -c $((FIRST_CPU + index % CPU_COUNT)) "$PROOFJOIN" serve --dir "$directory/replica-$index" 2>>"$directory/serve.log" &
  replica_ids+=($!)
done
for url in "${urls[@]}"; do
  until curl -sf "$url/ready" >/dev/null; do
    kill -0 "${replica_ids[@]}"
    sleep 0.2
  done
done

# run_writes takes the offered rate.
run_writes() {
  taskset -c "$GENERATOR_CPUS" "$PROOFJOIN" bench --cluster "$directory/cluster.json" --key "$directory/admin.key" --workload "$WORKLOAD" --scale "$SCALE" --samples 0 \
    --endpoints "$(IFS=,; echo "${urls[*]}")" --run "$RANDOM" --read-rate 0 --write-rate "$1" --warm-up 6s --duration "${DURATION}s" --json |
    jq -r '"\(.writes_per_second | round) writes/s, p99 \(.write_p99_ms | round) ms"'
}

# The generator starts first, because it gives up if its first read fails.
run_floods() {
  sleep 3
  for index in "${!urls[@]}"; do
    taskset -c $((FIRST_CPU + index % CPU_COUNT)) "$FLOOD" -url "${urls[index]}" -admin "http://127.0.0.1:$((BASE_PORT + 3 * index + 2))" -workload "$WORKLOAD" -scale "$SCALE" \
      -kind feed -connections "$CONNECTIONS" -warm-up 4s -duration "${DURATION}s" &
  done | awk '{ total += $2 } END { printf "%.0f feeds/s a voter\n", total / NR }'
}

for write_rate in "$@"; do
  alone=$(run_writes "$write_rate")
  run_floods >"$directory/floods.txt" &
  flooded=$(run_writes "$write_rate")
  wait $!
  echo "$write_rate offered: $alone; with $(cat "$directory/floods.txt"): $flooded"
done
