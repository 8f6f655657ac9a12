# shellcheck shell=bash
# The workloads of compare.sh. All data is new and incompressible.

all_workloads="idle commit poisson read sequential_read deep sequential_write"
zipf_offsets=(--bs=4k --random_distribution=zipf:0.99)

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
