#!/usr/bin/env bash
# Runs one replica whose data exceeds its memory, and prints its rates and disk use for each interval.
#
#   benchmarks/disk.sh DIRECTORY [bench flags]
#
# DIRECTORY is loaded on first use. A later run continues on the changed data, and so needs --samples 0.
# CGROUP names a cgroup that already has the memory limit; the replica joins it.
# After STOP_SIGNAL=KILL, the next run reports the time of a recovery. The load ends before the kill.
# DIRECTORY/counters.jsonl receives the replica's counters at the end of each interval.
set -euo pipefail
directory=$1
shift
: "${PROOFJOIN:=proofjoin}" "${GENERATOR:=$PROOFJOIN}" "${WORKLOAD:=workloads/large-app.json}" "${SCALE:=0.05}" "${MEMORY:=6000MiB}"
: "${REPLICA_CPUS:=0-9}" "${GENERATOR_CPUS:=10-15}" "${BASE_PORT:=20000}" "${INTERVAL:=30}" "${CGROUP:=}" "${STOP_SIGNAL:=TERM}"

if [[ ! -d $directory ]]; then
  "$PROOFJOIN" cluster init --dir "$directory" --replicas 1 --workload "$WORKLOAD" --scale "$SCALE" --memory "$MEMORY" --base-port "$BASE_PORT" >/dev/null
fi
SECONDS=0
(
  [[ -z $CGROUP ]] || echo "$BASHPID" >"$CGROUP/cgroup.procs"
  exec taskset -c "$REPLICA_CPUS" "$PROOFJOIN" serve --dir "$directory/replica-0" 2>>"$directory/serve.log"
) &
replica_id=$!

print_intervals() {
  while sleep "$INTERVAL" && kill -0 "$replica_id" 2>/dev/null && curl -s "http://127.0.0.1:$((BASE_PORT + 2))/metrics"; do
    echo "log_bytes $(du -sB1 "$directory/replica-0/data/log" | cut -f1)"
    echo "end $SECONDS $(date +%s.%N)"
  done | awk -W interactive -v counters_path="$directory/counters.jsonl" '
    function delta(name) { return current[name] - previous[name] }
    { sub(/^proofjoin_/, ""); current[$1] = $2 }
    $1 == "end" {
      printf "{\"time\":%s,\"writes\":%.0f,\"reads\":%.0f,\"written_bytes\":%.0f,\"disk_bytes\":%.0f,\"resident_bytes\":%.0f," \
        "\"index_bytes\":%.0f,\"log_bytes\":%.0f,\"cpu_seconds\":%.2f}\n",
        $3, current["writes_executed_total"], current["store_reads_total"], current["store_written_bytes_total"],
        current["store_disk_bytes"], current["process_resident_memory_bytes"],
        current["store_inner_bytes"], current["log_bytes"], current["process_cpu_seconds_total"] >counters_path
      fflush(counters_path)
      if ((writes = delta("writes_executed_total")) > 0) {
        printf "%4d s: %5d writes/s, %.1f cores, %.2f reads and %.1f KB written a write, %.1f GB on disk, %d MB resident\n",
          $2, writes / delta("end"), delta("process_cpu_seconds_total") / delta("end"), delta("store_reads_total") / writes,
          delta("store_written_bytes_total") / writes / 1e3, current["store_disk_bytes"] / 1e9, current["process_resident_memory_bytes"] / 1e6
      }
      for (name in current) previous[name] = current[name]
    }' 2>/dev/null
}
trap 'kill -s "$STOP_SIGNAL" "$replica_id"; wait "$replica_id" || true' EXIT

until curl -sf "http://127.0.0.1:$BASE_PORT/ready" >/dev/null; do
  kill -0 "$replica_id"
  sleep 0.2
done
echo "ready after $SECONDS s" >&2
print_intervals >&2 &
taskset -c "$GENERATOR_CPUS" "$GENERATOR" bench --cluster "$directory/cluster.json" --key "$directory/admin.key" \
  --workload "$WORKLOAD" --scale "$SCALE" "$@"
