#!/usr/bin/env bash
# Prints what four loaded voters spend on the purge of 1,000 random posts, and on the repair of one flipped byte each.
#
#   benchmarks/maintenance.sh NEW_DIRECTORY [bench flags]
#
# Only replica 0 purges. To save space, the others share the loaded segments, apart from those that get the damage.
set -euo pipefail
directory=$1
shift
: "${PROOFJOIN:=proofjoin}" "${WORKLOAD:=workloads/large-app.json}" "${SCALE:=0.005}" "${MEMORY:=900MiB}" "${BASE_PORT:=20000}" "${PERIOD:=60}"
cluster=(--cluster "$directory/cluster.json")
process_ids=() damaged_paths=()
trap 'kill "${process_ids[@]}" 2>/dev/null; wait' EXIT

unshare_file() { cp "$1" "$1.copy" && mv "$1.copy" "$1"; }
print_metrics() { curl -s "http://127.0.0.1:$((BASE_PORT + 3 * $1 + 2))/metrics" | sed -n "s/^proofjoin_\($2\) /\1 /p"; }

"$PROOFJOIN" cluster init --dir "$directory" --replicas 4 --link-state --workload "$WORKLOAD" --scale "$SCALE" --memory "$MEMORY" --base-port "$BASE_PORT" >/dev/null 2>&1
for path in "$directory"/replica-0/data/state/*.segment; do unshare_file "$path"; done
for index in 0 1 2 3; do
  replica=$directory/replica-$index
  damaged_paths+=("$(find "$replica/data/state" -name '*.segment' -size +900k | shuf -n 1)")
  unshare_file "${damaged_paths[index]}"
  jq ". + {scrub_rate: \"64MiB\", checkpoint_interval: \"5s\", purge_interval: \"$((index == 0 ? PERIOD : 100000000))s\"}" "$replica/replica.json" >"$directory/settings"
  cp "$directory/settings" "$replica/replica.json"
  "$PROOFJOIN" serve --dir "$replica" 2>>"$directory/$index.log" &
  process_ids+=($!)
done
until curl -sf "http://127.0.0.1:$BASE_PORT/ready" >/dev/null; do sleep 0.2; done
{ "$PROOFJOIN" export "${cluster[@]}" 2>/dev/null || true; } | sed -n '/"collection":"likes"/q; /"collection":"posts"/p' | shuf -n 1000 | jq -c '{id}' >"$directory/posts"

# The load runs for a period before the takedowns, which then all fall into the next one.
sleep $((PERIOD - $(date +%s) % PERIOD))
"$PROOFJOIN" bench "${cluster[@]}" --key "$directory/admin.key" --workload "$WORKLOAD" --scale "$SCALE" --samples 0 --duration "$((PERIOD * 5 / 2))s" "$@" &
bench_id=$!
for path in "${damaged_paths[@]}"; do
  byte=$(od -An -tu1 -j 300000 -N 1 "$path")
  printf '%b' "\\x$(printf %02x $((byte ^ 1)))" | dd of="$path" bs=1 seek=300000 conv=notrunc status=none
done
sleep $((PERIOD + 6))
for index in 0 1 2 3; do
  echo "replica $index:" "$(print_metrics "$index" 'store_damage.*\|store_repair.*\|recoveries_total\|state_syncs_total' | xargs)"
done
xargs -d '\n' -n 1 -P 16 "$PROOFJOIN" delete "${cluster[@]}" --key "$directory/admin.key" --trust-clock --takedown posts <"$directory/posts" >/dev/null
wait "$bench_id"
until grep 'purged taken-down' "$directory/0.log"; do sleep 1; done
