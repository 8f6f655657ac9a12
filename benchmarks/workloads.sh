# shellcheck shell=bash
# The workloads of compare.sh. All data is new and incompressible. Those that use `varve bench` apply to Varve alone.

all_workloads="idle unloaded skewed skewed_gc background kill pause commit poisson read sequential_read deep sequential_write neighbours"
zipf_offsets=(--bs=4k --random_distribution=zipf:0.99)
# Ten times the fleet's 208 writes/s per node, on five nodes.
skewed_load=(--volumes 50 --rate 10400)

run_fio_job() {
  fio --name=job "${fio_target[@]}" --size="${VOLUME_GIB}G" --refill_buffers --randrepeat=0 --randseed="$SRANDOM" \
    --output-format=json --output="$work_directory/fio.json" "$@" >/dev/null
}

fill_volume() {
  $is_filled || run_fio_job --rw=write --bs=1M --iodepth=8 --end_fsync=1
  is_filled=true
}

# record_fio FILTER FIO_ARGUMENT... records the [measure, value] pairs that the jq FILTER selects from the job.
record_fio() {
  local filter=$1 initial_cpu
  shift
  initial_cpu=$(read_server_cpu_seconds)
  run_fio_job --runtime="$RUN_SECONDS" --lat_percentiles=1 "$@"
  sed -n '/^{/,$p' "$work_directory/fio.json" |
    jq -r "($(read_server_cpu_seconds) - $initial_cpu) as \$cpu | .jobs[0] | $filter | @tsv" | record_results
}

# The sum of fio's write and flush percentiles approximates the percentile of their sum.
measure_commit() {
  fill_volume
  sleep 3
  record_fio '("50", "99") as $rank
    | ["Write + flush, depth 1: p\($rank) µs", ([.write, .sync | .lat_ns.percentile["\($rank).000000"]] | add / 1000)]' \
    --time_based --rw=randwrite "${zipf_offsets[@]}" --iodepth=1 --fsync=1
}

# Sixteen clients at depth 1. fio counts from the actual send, which favours a system that falls behind.
# nbdkit is left out, because its writes are not durable without a flush.
measure_poisson() {
  [[ $system != nbdkit ]] || return 0
  fill_volume
  record_fio '("50", "99") as $rank | ["4,000 writes/s: p\($rank) µs", .write.lat_ns.percentile["\($rank).000000"] / 1000]' \
    --time_based --rw=randwrite "${zipf_offsets[@]}" --numjobs=16 --group_reporting --rate_iops=250 --rate_process=poisson
}

measure_deep() {
  fill_volume
  record_fio '["Writes/s, depth 128", .write.iops], ["CPU µs per write, depth 128", $cpu * 1e6 / .write.total_ios]' \
    --time_based --rw=randwrite "${zipf_offsets[@]}" --iodepth=128
}

# Offsets are uniform and never repeat within a job, so that reads miss the caches.
measure_read() {
  fill_volume
  evict_page_cache
  record_fio '["Cold read, depth 1: p99 µs", .read.lat_ns.percentile["99.000000"] / 1000]' --rw=randread --bs=4k --iodepth=1
  evict_page_cache
  record_fio '["Cold reads/s, depth 32", .read.iops]' --rw=randread --bs=4k --iodepth=32
  is_varve || return 0
  # Ceph keeps its metadata in memory. This is the equivalent for Varve's hash index.
  evict_page_cache '*.pack'
  find "$data_directory" -name '*.segment' -exec cat {} + >/dev/null
  record_fio '["Cold read, index cached, depth 1: p99 µs", .read.lat_ns.percentile["99.000000"] / 1000]' --rw=randread --bs=4k --iodepth=1
}

measure_sequential_write() {
  record_fio '["Sequential write MiB/s", .write.bw / 1024]' --time_based --rw=write --bs=1M --iodepth=8
}

measure_sequential_read() {
  fill_volume
  evict_page_cache
  record_fio '["Cold sequential read MiB/s", .read.bw / 1024]' --rw=read --bs=1M --iodepth=8
}

# record_bench LABEL BENCH_ARGUMENT...
record_bench() {
  run_varve bench --duration "${RUN_SECONDS}s" --json "${@:2}" | jq -r --arg name "$1" '
    ["\($name): commit p50 µs", .commit.p50_us], ["\($name): commit p99 µs", .commit.p99_us],
    ["\($name): longest request ms", ([.commit, .bulk_write, .read | .max_us] | max / 1000)] | @tsv' | record_results
}

measure_unloaded() { ! is_varve || record_bench Unloaded --volumes 1 --shapes random --rate 208; }

measure_skewed() { ! is_varve || record_bench Skewed "${skewed_load[@]}"; }

# record_bench_beside COMMAND LABEL BENCH_ARGUMENT... repeats `varve cluster COMMAND` during the load.
record_bench_beside() {
  record_bench "${@:2}" &
  local bench_pid=$!
  while kill -0 $bench_pid 2>/dev/null; do run_varve cluster "$1" >/dev/null 2>&1; done
  wait $bench_pid
}

measure_skewed_gc() { ! is_varve || record_bench_beside gc "Skewed with GC" "${skewed_load[@]}" --retention 5s; }

# The fleet's mean load: alone, beside GC, beside a scrub, and while a node with an empty disk is repaired.
measure_background() {
  is_varve || return 0
  local load=(--node a-0,a-1,a-2,a-3 --volumes 50 --size 4Mi --rate 1040 --retention 5s) start_time
  fill_volume
  record_bench "Mean load" "${load[@]}"
  record_bench_beside gc "Mean load with GC" "${load[@]}"
  record_bench_beside scrub "Mean load with scrub" "${load[@]}"
  # The removal and the node's start precede the measurement, because they would not use the other machines' disks.
  kill -KILL "$(list_server_pids | tail -n 1)"
  sleep 1
  rm -r "$data_directory/nodes/a-4/data"
  start_time=$((EPOCHSECONDS + 8))
  record_bench "Mean load with repair" "${load[@]}" --warmup 3s --start-at "@$start_time" &
  sleep $((start_time - EPOCHSECONDS))
  run_varve dev start --dir "$data_directory" a-4 >/dev/null
  wait $!
  wait_until_healthy
}

wait_until_healthy() {
  until run_varve cluster status --json | jq -e .healthy >/dev/null; do sleep 1; done
}

# record_faults SIGNAL signals two of the five nodes, which are log members of every volume, a quarter into the run.
record_faults() {
  local load=(--node a-0,a-1,a-2 --volumes 30 --size 4Mi --rate 2080) victims start_time bench_pid
  record_bench "Before SIG$1" "${load[@]}"
  mapfile -t victims < <(list_server_pids | tail -n 2)
  start_time=$((EPOCHSECONDS + 6))
  record_bench "SIG$1 of two nodes" "${load[@]}" --warmup 1s --start-at "@$start_time" &
  bench_pid=$!
  sleep $((start_time + 1 + RUN_SECONDS / 4 - EPOCHSECONDS))
  kill "-$1" "${victims[@]}"
  wait $bench_pid
  if [[ $1 == STOP ]]; then
    kill -CONT "${victims[@]}"
  else
    for node in a-3 a-4; do run_varve dev start --dir "$data_directory" $node >/dev/null; done
  fi
  wait_until_healthy
}

measure_kill() { ! is_varve || record_faults KILL; }

measure_pause() { ! is_varve || record_faults STOP; }

measure_neighbours() {
  is_varve || return 0
  local load=(--volumes 50 --size 4Mi --rate 1040) start_time bench_pid
  record_bench "Neighbours alone" "${load[@]}"
  start_time=$((EPOCHSECONDS + 6))
  record_bench "Neighbours of a hot volume" "${load[@]}" --warmup 1s --start-at "@$start_time" &
  bench_pid=$!
  sleep $((start_time - 1 - EPOCHSECONDS))
  RUN_SECONDS=$((RUN_SECONDS + 2)) record_fio '["Writes/s of that hot volume", .write.iops]' \
    --time_based --rw=randwrite "${zipf_offsets[@]}" --iodepth=128
  wait $bench_pid
}

measure_idle() {
  is_varve || return 0
  local index initial_cpu
  for ((index = 0; index < 150; index++)); do
    run_varve volume create "idle-$index" --size 100Gi >/dev/null
    run_varve volume attach "idle-$index" --node "a-$((index % 5))" >/dev/null
  done
  initial_cpu=$(read_server_cpu_seconds)
  sleep "$RUN_SECONDS"
  jq -rn "[\"Idle voter, 30 volumes: % of a core\", ($(read_server_cpu_seconds) - $initial_cpu) * 100 / 5 / $RUN_SECONDS] | @tsv" | record_results
  list_server_pids | sed 's,.*,/proc/&/status,' |
    xargs awk '/^VmRSS/ { kib += $2 } END { print "Idle voter, 30 volumes: MiB\t" kib / 1024 / 5 }' | record_results
}
