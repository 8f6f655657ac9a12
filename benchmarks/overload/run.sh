#!/usr/bin/env bash
# Overloads a local cluster and measures its recovery. Run it under taskset, with few cores.
# journal/overload.md describes the method.
set -euo pipefail

if (($# < 2)); then
  echo "Usage: $0 VARVE_BINARY NEW_DIRECTORY [NODES [WRITES_PER_SECOND_PER_NODE [VOLUMES_PER_NODE]]]" >&2
  exit 2
fi
varve=$1 directory=$2 node_count=${3:-60} write_rate=${4:-400} volume_count=${5:-20}
readonly load_seconds=60 recovery_timeout_seconds=120
export VARVE_CONFIG=$directory/config.yaml GOMAXPROCS=1

print_counters() {
  "$varve" dev status --dir "$directory" --json | jq -r '.. | .metrics_url? // empty' | xargs curl --silent --noproxy '*' --max-time 30 |
    awk '{ name = $1; sub(/[{].*/, "", name); sums[name] += $NF }
      name == "varve_voter_term" && $NF > term { term = $NF }
      END {
        printf "catalog_calls=%d failovers=%d term=%d segments=%d recoveries=%d", sums["varve_catalog_call_seconds_count"],
          sums["varve_catalog_failovers_total"], term, sums["varve_writelog_opened_segments_total"], sums["varve_writelog_recoveries_total"]
      }'
  echo " expiries=$(count_log_lines 'liveness .* expired') tables=$(count_log_lines 'published placement table')"
}

count_log_lines() { find "$directory" -maxdepth 3 -name '*.log' -exec cat {} + | grep --count "$1" || true; }

wait_until_healthy() {
  local start=$SECONDS
  until "$varve" cluster status --json --timeout 10s 2>/dev/null | jq --exit-status .healthy | grep --quiet true; do
    if ((SECONDS - start > recovery_timeout_seconds)); then
      echo "not healthy after $recovery_timeout_seconds s"
      return
    fi
    sleep 1
  done
  echo "healthy after $((SECONDS - start)) s"
}

trap '"$varve" dev down --dir "$directory" >/dev/null' EXIT
"$varve" dev up --dir "$directory" --nodes "$node_count" --partitions 16384 --detach >/dev/null
echo "start: serving after $SECONDS s, $(wait_until_healthy); $(print_counters)"
for node in $("$varve" cluster status --json | jq -r '.nodes[].name'); do
  timeout --signal KILL "$load_seconds" "$varve" bench --node "$node" --volumes "$volume_count" --rate "$write_rate" \
    --prefill=false --burst-factor 10 --duration 5m --keep >"$directory/bench-$node.out" 2>&1 &
done
wait 2>/dev/null
echo "load: $(wait_until_healthy); $(print_counters)"
