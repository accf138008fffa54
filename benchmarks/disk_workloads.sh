#!/usr/bin/env bash
# Runs workloads through disk.sh for two binaries alternately, and prints one row of a Markdown table for each run.
#
#   benchmarks/disk_workloads.sh OLD_BINARY NEW_BINARY [WORKLOAD_FILE...] [-- bench flags]
#
# Each run loads DOCUMENTS documents under $TMPDIR, gives the replica BYTES_PER_DOCUMENT of memory for each, and uses
# its own binary as the generator. REPEATS is the number of runs of each binary and workload. The variables of disk.sh
# that select CPUs, the port and the cgroup apply. The exit status is 1 if any run failed.
# It needs Linux, curl and jq. docs/benchmarking.md says how to build an old binary that reads a newer workload file.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 OLD_BINARY NEW_BINARY [WORKLOAD_FILE...] [-- bench flags]" >&2 && exit 2; }
: "${DOCUMENTS:=40000000}" "${BYTES_PER_DOCUMENT:=64}" "${REPEATS:=3}"
binaries=("$1" "$2") workloads=() root=$(dirname "$0")/.. exit_status=0
for argument in "${@:3}"; do
  [[ $argument != -- ]] || break
  workloads+=("$argument")
done
flags=(--samples 0 --read-rate 2500 --write-rate 20000 --warm-up 60s --duration 70s "${@:4+${#workloads[@]}}" --json)
if ((${#workloads[@]} == 0)); then
  workloads=("$root"/workloads/{many-quotes,old-likes,old-pages,liked-pages,many-profile-edits,large-profiles,old-deletions}.json)
fi
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

# The disk figures cover the counters that were read within the measurement.
print_row() {
  jq -r --arg binary "$1" --slurpfile counters "$directory/cluster/counters.jsonl" '
    def round_to($factor): . * $factor | round / $factor;
    (.start | sub("\\.[0-9]+"; "") | fromdate) as $start | ($start + .duration_seconds) as $stop |
    ($counters | map(select(.time >= $start + 1 and .time <= $stop))) as $measured |
    def divide_by_writes(counter): ($measured | last.writes - first.writes) as $write_count |
      if $write_count > 0 then $measured | ((last | counter) - (first | counter)) / $write_count | round_to(100) else "no writes" end;
    [.name, $binary, (.writes_per_second, .feeds_per_second, .read_p99_ms, .write_p99_ms | round), .read_failures,
      (.cores_per_read_replica | round_to(10)), divide_by_writes(.reads), divide_by_writes(.written_bytes / 1000),
      (($counters | last.disk_bytes) / .documents_before | round), ($counters | map(.resident_bytes) | max / 1048576 | round),
      if .comparison_skipped then "not compared" else "\(.wrong_answers) of \(.answers_compared)" end] |
    "| \(map(tostring) | join(" | ")) |"' "$directory/summary.json"
}

echo "| Workload | Binary | Writes/s | Feeds/s | Read p99, ms | Write p99, ms | Failed reads | Cores | Reads a write | KB written a write | Disk B a document | Peak resident MiB | Wrong answers |"
echo "|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|"
for workload in "${workloads[@]}"; do
  scale=$(jq "$DOCUMENTS / (.dataset | .user_count + .post_count + .like_count + .moderation_count)" "$workload")
  for ((run = 0; run < 2 * REPEATS; run++)); do
    binary=${binaries[run % 2]}
    if ! PROOFJOIN=$binary GENERATOR=$binary WORKLOAD=$workload SCALE=$scale MEMORY=$((DOCUMENTS * BYTES_PER_DOCUMENT >> 20))MiB INTERVAL=1 \
      "$root/benchmarks/disk.sh" "$directory/cluster" "${flags[@]}" >"$directory/summary.json" 2>"$directory/log" || ! print_row "$binary"; then
      echo "| $(basename "$workload" .json) | $binary | failed |"
      tail -n 20 "$directory/log" "$directory/cluster/serve.log" >&2 || true
      exit_status=1
    fi
    rm -rf "$directory/cluster"
  done
done
exit "$exit_status"
