#!/usr/bin/env bash
# Floods the leader of two voters with each kind of request at three times its capacity, while other clients read and write there.
# Every block needs both voters, and the data exceeds their memory.
#
#   benchmarks/floods.sh DIRECTORY [KIND[:ITEMS]...]
#
# DIRECTORY must not exist, because the other clients' answers are compared with the model. FLOOD is a build of benchmarks/flood, whose kinds these are; "write" is that of `proofjoin bench`.
set -euo pipefail
directory=$1
shift
(($# > 0)) || set -- handshake feed large-query results:150 results:2000 status nonce unknown-write unknown-write:500 write
: "${PROOFJOIN:=proofjoin}" "${FLOOD:=flood}" "${WORKLOAD:=workloads/large-app.json}" "${SCALE:=0.003}" "${MEMORY:=512MiB}" "${BASE_PORT:=20000}"
: "${LEADER_CPUS:=0}" "${FOLLOWER_CPUS:=1}" "${GENERATOR_CPUS:=2-7}" "${DURATION:=60}" "${CONNECTIONS:=8000}" "${READ_RATE:=100}" "${WRITE_RATE:=200}"

openssl req -x509 -newkey rsa:2048 -nodes -keyout "$directory.pem" -out "$directory.pem" -subj /CN=flood -addext subjectAltName=IP:127.0.0.1 2>/dev/null
"$PROOFJOIN" cluster init --dir "$directory" --replicas 2 --workload "$WORKLOAD" --scale "$SCALE" --memory "$MEMORY" --base-port "$BASE_PORT" \
  --tls-certificate "$(realpath "$directory.pem")" --tls-key "$(realpath "$directory.pem")" >/dev/null
mapfile -t urls < <(jq -r '.endpoints[]' "$directory/cluster.json")
replica_ids=()
trap 'kill "${replica_ids[@]}"; wait' EXIT
for index in 0 1; do
  taskset -c "$FOLLOWER_CPUS" "$PROOFJOIN" serve --dir "$directory/replica-$index" 2>>"$directory/serve.log" &
  replica_ids+=($!)
done
for url in "${urls[@]}"; do
  until curl -skf "$url/ready" >/dev/null; do
    kill -0 "${replica_ids[@]}"
    sleep 0.2
  done
done
leader=$(curl -sk "${urls[0]}/v1/status" | jq .leader)
taskset -acp "$LEADER_CPUS" "${replica_ids[leader]}" >/dev/null

# run_bench takes the read rate, the write rate, the seconds and the number of answers to compare.
run_bench() {
  taskset -c "$GENERATOR_CPUS" "$PROOFJOIN" bench --cluster "$directory/cluster.json" --key "$directory/admin.key" --workload "$WORKLOAD" --scale "$SCALE" --samples "$4" \
    --endpoints "${urls[leader]}" --ca-file "$directory.pem" --run "$RANDOM" --read-rate "$1" --write-rate "$2" --warm-up 2s --duration "$3s" --json 2>/dev/null
}

run_flood() {
  taskset -c "$GENERATOR_CPUS" "$FLOOD" -url "${urls[leader]}" -admin "http://$(jq -r .admin_listen "$directory/replica-$leader/replica.json")" \
    -workload "$WORKLOAD" -scale "$SCALE" -addresses 5000 "$@"
}

# One run of the other clients spans all floods. Its first seconds fill the results, which a lookup searches, and calls time out in the pauses.
readonly settle_seconds=30 capacity_seconds=8 pause_seconds=10 startup_seconds=3
kinds=()
for argument in "$@"; do
  [[ $argument == write ]] || kinds+=("$argument")
done
run_bench "$READ_RATE" "$WRITE_RATE" "$((settle_seconds + ${#kinds[@]} * (capacity_seconds + DURATION + pause_seconds + startup_seconds)))" 5000 >"$directory/others.json" &
bench_id=$!
sleep "$settle_seconds"
for argument in "${kinds[@]}"; do
  IFS=: read -r kind item_count <<<"$argument"
  flags=(-kind "$kind" -items "${item_count:-1}")
  # The capacity is that beside the other clients. It takes enough connections to cover the waits, and few enough for an answer within 1 s.
  case $kind in
    nonce) connection_count=1500 ;;
    large-query) connection_count=4 ;;
    *) connection_count=32 ;;
  esac
  capacity=$(run_flood "${flags[@]}" -connections "$connection_count" -warm-up 2s -duration "$((capacity_seconds - 2))s" | cut -d' ' -f2)
  start=$EPOCHSECONDS
  flooded=$(run_flood "${flags[@]}" -connections "$CONNECTIONS" -rate "$((3 * capacity))" -warm-up 0s -duration "${DURATION}s")
  sleep "$pause_seconds"
  echo "$start $EPOCHSECONDS $argument: capacity $capacity; $flooded"
done >"$directory/floods.txt"
exit_status=0
wait "$bench_id" || exit_status=$?
while read -r start end summary; do
  jq -r --argjson from "$start" --argjson to "$end" --arg summary "$summary" '(.start | sub("\\.[0-9]+"; "") | fromdate) as $origin |
    .timeline | map(select($origin + .second | . >= $from and . < $to)) | def sum(field): map(field) | add;
    "\($summary); others failed \(sum(.read_failures))/\(sum(.feeds + .read_failures)) reads, \(sum(.write_failures))/\(sum(.writes + .write_failures)) writes"' "$directory/others.json"
done <"$directory/floods.txt"
jq -r '"wrong answers: \(.wrong_answers) of \(.answers_compared); lost writes: \(.lost_writes)"' "$directory/others.json"

if ((${#kinds[@]} < $#)); then
  capacity=$(run_bench "$READ_RATE" "$((WRITE_RATE * 40))" 15 0 | jq '.writes_per_second | round')
  summary='"failed \(.read_failures)/\(.read_count) reads, \(.write_failures)/\(.write_count) writes; \(.writes_per_second | round) writes/s"'
  echo "write: capacity $capacity; $(run_flood -kind status -rate 1 -duration "${DURATION}s" | cut -d' ' -f15- & run_bench "$READ_RATE" "$((3 * capacity))" "$DURATION" 0 | jq -r "$summary")"
fi
exit "$exit_status"
