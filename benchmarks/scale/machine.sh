#!/usr/bin/env bash
# One machine's share of a scale test. journal/measurements/scale.md describes the method.
set -euo pipefail

if (($# < 4)); then
  cat >&2 <<USAGE
Usage: $0 NODE METRICS_URL OUTPUT_DIRECTORY COMMAND [ARGUMENTS]

  sample                            append the node's metrics to metrics.jsonl every 5 s
  bench NAME START SECONDS [FLAGS]  from the Unix time START, warm up for 60 s, then measure into NAME.json.gz

varve must be in PATH, and VARVE_CONFIG must select the cluster of NODE.
USAGE
  exit 2
fi
node=$1 metrics_url=$2 output_directory=$3 command=$4
shift 4

readonly sampled_metrics='process_(cpu_seconds_total|resident_memory_bytes|open_fds)|varve_(clock_offset_seconds|catalog_(call_seconds_(count|sum)|failovers_total)|(blockstore|logstore)_commit_seconds_count|pool_(put_messages|put_blocks|fetched_blocks|hedged_gets|spare_copies)_total|repair_(copied_bytes_total|pending_partitions)|voter_(database_bytes|term)|volume_(unpublished_bytes|floor_refusals_total)|writelog_(hedged_sends|opened_segments|recoveries)_total)'

# print_sample prints one JSON object, with each metric summed over its labels.
print_sample() {
  curl --silent --fail --noproxy '*' "$metrics_url" | awk -v time="$EPOCHREALTIME" -v pattern="^($sampled_metrics)\$" '
    { name = $1; sub(/[{].*/, "", name) }
    name ~ pattern { sub(/^(varve|process)_/, "", name); sums[name] += $NF }
    END { printf "{\"time\":%.2f", time; for (name in sums) printf ",\"%s\":%.3f", name, sums[name]; print "}" }'
}

sample_metrics() {
  local sample
  while sleep 5; do
    if sample=$(print_sample); then echo "$sample" >>"$output_directory/metrics.jsonl"; fi
  done
}

run_bench() {
  local name=$1 start=$2 seconds=$3
  shift 3
  varve bench --node "$node" --metrics-url "$metrics_url" --prefill=false --start-at "@$start" \
    --warmup 60s --duration "${seconds}s" --json "$@" | gzip >"$output_directory/$name.json.gz"
}

case $command in
  sample) sample_metrics ;;
  bench) run_bench "$@" ;;
  *) echo "unknown command: $command" >&2 && exit 2 ;;
esac
