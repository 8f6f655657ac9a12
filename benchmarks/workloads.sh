# shellcheck shell=bash
# The workloads of compare.sh. All data is new and incompressible.

all_workloads="idle read indexed_read sequential_read commit gateway poisson deep sequential_write fleet:1 fleet:10"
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
# $cpu is the servers' CPU time in seconds. It excludes a client library, which runs in fio.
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
  record_fio '(("50", "99") as $rank
    | ["Write + flush, depth 1: p\($rank) µs", ([.write, .sync | .lat_ns.percentile["\($rank).000000"]] | add / 1000)]),
    ["Write + flush, depth 1: CPU µs", $cpu * 1e6 / .write.total_ios]' \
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

# The difference between the two paths is what an NBD gateway adds to the latencies of measure_fleet.
measure_gateway() {
  local uri
  uri=$(export_volume 1000)
  [[ -n $(list_gateway_pids) ]] || return 0
  record_small_volume_writes "client library"
  local fio_target=(--ioengine=nbd "--uri=$uri")
  record_small_volume_writes "NBD gateway"
  stop_gateways
}

record_small_volume_writes() {
  record_fio "[\"Write, depth 1, $1: p50 µs\", .write.lat_ns.percentile[\"50.000000\"] / 1000]" \
    --time_based --runtime=$((RUN_SECONDS / 4 + 1)) --size="${export_mib}M" --rw=randwrite "${zipf_offsets[@]}"
}

# record_large_writes FILTER FIO_ARGUMENT... is record_fio for at most MAX_WRITE_GIB. $cpu includes 5 s more, for deferred work.
record_large_writes() { record_fio "$@" --io_size="${MAX_WRITE_GIB}G" --exec_postrun="sleep 5 #"; }

measure_deep() {
  prepare_large_workload
  fill_volume
  sleep 3
  record_large_writes '["Depth 128: writes/s", .write.iops], ["Depth 128: CPU µs per write", $cpu * 1e6 / .write.total_ios],
    ["Depth 128: seconds", .write.runtime / 1000]' --rw=randwrite "${zipf_offsets[@]}" --iodepth=128
}

# Offsets are uniform and never repeat within a job, so that reads miss the caches. A job ends early once it has read the whole volume.
measure_read() {
  fill_volume
  sleep 3
  evict_page_cache
  record_fio '(("50", "99") as $rank | ["Cold read, depth 1: p\($rank) µs", .read.lat_ns.percentile["\($rank).000000"] / 1000]),
    ["Cold read, depth 1: CPU µs", $cpu * 1e6 / .read.total_ios]' --rw=randread --bs=4k --iodepth=1
  if is_varve; then # Its disk cache now has blocks.
    prepare_large_workload
    fill_volume
    sleep 3
  fi
  evict_page_cache
  record_fio '["Cold read, depth 32: reads/s", .read.iops], ["Cold read, depth 32: CPU µs", $cpu * 1e6 / .read.total_ios],
    ["Cold read, depth 32: seconds", .read.runtime / 1000]' --rw=randread --bs=4k --iodepth=32
}

measure_indexed_read() {
  is_varve || return 0
  # Ceph keeps its metadata in memory. This is the equivalent for Varve's hash index.
  prepare_large_workload
  fill_volume
  evict_page_cache '*.pack'
  find "$data_directory" -name '*.segment' -exec cat {} + >/dev/null
  record_fio '["Cold read, index cached, depth 1: p99 µs", .read.lat_ns.percentile["99.000000"] / 1000]' --rw=randread --bs=4k --iodepth=1
}

measure_sequential_write() {
  prepare_large_workload
  record_large_writes '["Sequential write: MiB/s", .write.bw / 1024], ["Sequential write: CPU ms per MiB", $cpu * 1000 / .write.total_ios],
    ["Sequential write: seconds", .write.runtime / 1000]' --rw=write --bs=1M --iodepth=8
}

measure_sequential_read() {
  prepare_large_workload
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

# measure_fleet FACTOR sends the skewed, open-loop load of `varve bench` to 50 volumes, at FACTOR times the mean rate of five nodes.
measure_fleet() {
  local uris=() capacity_flags=()
  [[ ! -v RETENTION_SECONDS ]] || capacity_flags=(--p99-limit 10ms --warmup "$((3 * RETENTION_SECONDS))s")
  if [[ ! -v EXPORTS_BINARY ]]; then
    EXPORTS_BINARY=$work_directory/exports
    go -C "$script_directory" build -o "$EXPORTS_BINARY" ./exports
  fi
  prepare_large_workload
  for (( ; ${#uris[@]} < 50; export_count++)); do uris+=("$(export_volume "$export_count")"); done
  "$EXPORTS_BINARY" --load "$1" --duration "${RUN_SECONDS}s" --seed "$round" --directory "$data_directory" "${capacity_flags[@]}" \
    --servers "$(list_server_pids | paste -sd,)" --gateways "$(list_gateway_pids | paste -sd,)" \
    --metrics-urls "$(list_metrics_urls | paste -sd,)" "${uris[@]}" | sed "s/^/Fleet $1x: /" | record_results
  stop_gateways
}
