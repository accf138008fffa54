#!/usr/bin/env bash
# Starts an empty non-voting replica beside the loaded one of disk.sh, and prints how long it takes to copy the state and to serve.
#
#   benchmarks/state_sync.sh DIRECTORY RECEIVER_DIRECTORY [bench flags]
#
# Neither directory may exist. RECEIVER_DIRECTORY belongs on another disk. The variables of disk.sh apply.
set -euo pipefail
directory=$1 receiver_directory=$2
shift 2
: "${PROOFJOIN:=proofjoin}" "${WORKLOAD:=workloads/large-app.json}" "${SCALE:=0.05}" "${MEMORY:=6000MiB}" "${BASE_PORT:=20000}"
: "${RECEIVER_CPUS:=24-31}" "${RECEIVER_DELAY:=60}"

"$PROOFJOIN" cluster init --dir "$directory" --replicas 1 --non-voting 1 --skip-state --memory "$MEMORY" --base-port "$BASE_PORT" >/dev/null
"$PROOFJOIN" cluster load --dir "$directory/replica-0" --key "$directory/admin.key" --workload "$WORKLOAD" --scale "$SCALE" >/dev/null
mv "$directory/replica-1" "$receiver_directory"

(
  sleep "$RECEIVER_DELAY"
  exec taskset -c "$RECEIVER_CPUS" "$PROOFJOIN" serve --dir "$receiver_directory" 2>"$directory/receiver.log"
) &
receiver_id=$!
trap 'kill "$receiver_id"; wait "$receiver_id" || true; grep -E "state sync|preloaded|msg=serving" "$directory/receiver.log" >&2' EXIT
"$(dirname "$0")/disk.sh" "$directory" --endpoints "http://127.0.0.1:$BASE_PORT" "$@"
