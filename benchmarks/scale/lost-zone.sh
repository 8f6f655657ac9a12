#!/usr/bin/env bash
# Restarts one zone of a local cluster under load, then destroys a zone with a voter, and times each until `healthy`.
# journal/healthy-after-a-lost-zone.md describes the method.
set -euo pipefail

if (($# < 2)); then
  echo "Usage: $0 VARVE_BINARY NEW_DIRECTORY [NODES [ZONES [PARTITIONS [WRITES_PER_SECOND]]]]" >&2
  exit 2
fi
varve=$1 directory=$2 node_count=${3:-20} zone_count=${4:-5} partition_count=${5:-1024} write_rate=${6:-500}
readonly host=127.$((RANDOM % 200 + 2)).$((RANDOM % 250)).1 first_port=7400 recovery_timeout_seconds=400
export VARVE_CONFIG=$directory/config.yaml GOMAXPROCS=1
declare -A process_ids

# Node INDEX is in zone INDEX modulo zone_count. The first five nodes are the voters.
list_zone_nodes() { seq "$1" "$zone_count" $((node_count - 1)); }

start_node() {
  "$varve" node run --name "n$1" --zone "zone-$(($1 % zone_count))" --join "$directory/join.yaml" --data-dir "$directory/n$1" \
    --runtime-dir "$directory/run" --advertise "$host:$((first_port + $1))" --log-preallocation 8MiB --busy-poll 0s --disk-cache-size 0 \
    >>"$directory/n$1.log" 2>&1 &
  process_ids[n$1]=$!
}

stop_zone() {
  for index in $(list_zone_nodes "$1"); do kill "-$2" "${process_ids[n$index]}"; done
  for index in $(list_zone_nodes "$1"); do
    wait "${process_ids[n$index]}" 2>/dev/null || true
    unset "process_ids[n$index]"
  done
}

sum_cpu_seconds() {
  for process_id in "${process_ids[@]}"; do cat "/proc/$process_id/stat"; done | awk '{ ticks += $14 + $15 } END { print int(ticks / 100) }'
}

# wait_until_healthy prints every status, and the time since the value $2 of SECONDS.
wait_until_healthy() {
  local status start_cpu_seconds
  start_cpu_seconds=$(sum_cpu_seconds)
  while ((SECONDS - $2 < recovery_timeout_seconds)); do
    status=$("$varve" cluster status --json --timeout 10s 2>/dev/null || true)
    if [[ $(jq '.healthy' <<<"$status") == true ]]; then
      echo "$1: healthy after $((SECONDS - $2)) s; $(($(sum_cpu_seconds) - start_cpu_seconds)) CPU seconds while polling"
      return
    fi
    echo "  $((SECONDS - $2)) s: $(jq --compact-output '[.pending_partition_count, .problems[-2:][]]' <<<"$status")"
    sleep 2
  done
  echo "$1: not healthy after $recovery_timeout_seconds s"
  exit 1
}

mkdir "$directory"
trap 'kill -KILL "${process_ids[@]}"; wait 2>/dev/null; rm -r "$directory"' EXIT
"$varve" cluster init a --out "$directory" --partitions "$partition_count" \
  --voters "$(seq --format "$host:%.0f" --separator , "$first_port" $((first_port + 4)))" >/dev/null
for index in $(seq 0 $((node_count - 1))); do start_node "$index"; done
until (($("$varve" cluster status --json 2>/dev/null | jq '.nodes | length') + 0 == node_count)); do sleep 1; done
wait_until_healthy "cold start" 0

mapfile -t writers < <(seq 0 $((node_count - 1)) | awk -v count="$zone_count" '$1 % count != 0 && $1 % count != count - 1 { print "n" $1 }')
"$varve" bench "${writers[@]/#/--node=}" --volumes $((2 * ${#writers[@]})) --prefill=false --rate "$write_rate" --duration 30m --keep >"$directory/bench.log" 2>&1 &
process_ids[load]=$!
sleep $((2 * node_count)) # A larger cluster delays its publishes longer.
wait_until_healthy "load" "$SECONDS"

stop_zone $((zone_count - 1)) TERM
sleep 14
start=$SECONDS
for index in $(list_zone_nodes $((zone_count - 1))); do start_node "$index"; done
wait_until_healthy "zone restart" "$start"

stop_zone 0 KILL
sleep 20
start=$SECONDS
mapfile -t destroyed < <(list_zone_nodes 0 | sed 's/^/n/')
"$varve" node remove --destroyed "${destroyed[@]}" >/dev/null
echo "  $((SECONDS - start)) s: the removal has returned"
wait_until_healthy "lost zone" "$start"
grep --no-filename "checked the blocks" "$directory"/n*.log || true
kill -0 "${process_ids[load]}" # The times are valid only if the load has lasted.
