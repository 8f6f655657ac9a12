#!/usr/bin/env bash
# Times each feature on small and large inputs, through NBD, the block device, the CLI and CSI. Needs root.
#   benchmarks/features.sh [SYSTEM...]        default: varve
# SYSTEM is a version of Varve. It and the environment are as for compare.sh; RUN_SECONDS defaults to 2 and VOLUME_GIB to 2.
# Debian packages: fio jq qemu-utils e2fsprogs xfsprogs.
set -euo pipefail
: "${WORKLOADS:=path_reads path_writes filesystems history mass_restore csi}" "${RUN_SECONDS:=2}" "${VOLUME_GIB:=2}"
(($# > 0)) || set -- varve

# record_duration LABEL COMMAND...
record_duration() {
  local start=${EPOCHREALTIME/[.,]/}
  "${@:2}" >/dev/null
  printf '%s: ms\t%s\n' "$1" $(((${EPOCHREALTIME/[.,]/} - start) / 1000)) | record_results
}

format_current_time() { echo "@${EPOCHREALTIME/,/.}"; }

# attach_volume VOLUME FLAG... sets uri, device and fio_target.
attach_volume() {
  local attachment
  attachment=$(run_varve volume attach --json "$@")
  # The start of jq would add 25 ms to the timed commands.
  [[ $attachment =~ \"nbd_uri\":\ *\"([^\"]*) ]]
  uri=${BASH_REMATCH[1]}
  if [[ $attachment =~ \"device\":\ *\"([^\"]*) ]]; then device=${BASH_REMATCH[1]}; fi
  select_path socket
}

select_path() {
  case $1 in
  socket) fio_target=(--ioengine=nbd "--uri=$uri") ;;
  device) fio_target=(--ioengine=libaio --direct=1 "--filename=$device") ;;
  esac
}

attach_and_read() {
  attach_volume "$@"
  qemu-io --read-only --format raw --cmd 'read 0 4k' "$uri"
}

# The record_* functions below take LABEL FIO_ARGUMENT...
record_latency() {
  record_fio "(\"50\", \"99\") as \$rank | [\"$1: p\(\$rank) µs\", .mixed.lat_ns.percentile[\"\(\$rank).000000\"] / 1000]" \
    --unified_rw_reporting=mixed --iodepth=1 "${@:2}"
}

record_rate() { record_fio "[\"$1: requests/s\", .mixed.iops]" --unified_rw_reporting=mixed "${@:2}"; }

record_bandwidth() { record_fio "[\"$1: MiB/s\", .mixed.bw / 1024]" --unified_rw_reporting=mixed "${@:2}"; }

run_cold() {
  evict_page_cache
  "$@"
}

measure_path_reads() {
  local path
  fill_volume
  attach_volume fio --node a-0 --device
  for path in socket device; do
    select_path $path
    run_cold record_latency "Cold 4 KiB read, $path" --rw=randread --bs=4k
    run_cold record_latency "Cold 16 KiB read, $path" --rw=randread --bs=16k
    run_cold record_rate "Cold 4 KiB reads, depth 32, $path" --rw=randread --bs=4k --iodepth=32
    run_cold record_bandwidth "Cold 128 KiB scan, depth 1, $path" --rw=read --bs=128k --iodepth=1
    run_cold record_bandwidth "Cold 1 MiB scan, depth 8, $path" --rw=read --bs=1M --iodepth=8
  done
  run_cold record_bandwidth "Cold buffered scan, device" --rw=read --bs=1M --ioengine=psync --direct=0
}

measure_path_writes() {
  local path
  fill_volume
  attach_volume fio --node a-0 --device
  # The same seed gives the same data.
  run_fio_job --rw=write --bs=1M --iodepth=8 --size=512M --randseed=1
  run_cold record_bandwidth "1 MiB writes of stored data, depth 8, socket" --rw=write --bs=1M --iodepth=8 --size=512M --randseed=1
  # The device's logical block is 4 KiB, so only the socket takes smaller writes.
  run_cold record_latency "512 B write, socket" --rw=randwrite --bs=512
  run_cold record_rate "512 B writes, depth 32, socket" --rw=randwrite --bs=512 --iodepth=32
  for path in socket device; do
    select_path $path
    record_latency "4 KiB write, $path" --rw=randwrite --bs=4k
    record_latency "16 KiB write, $path" --rw=randwrite --bs=16k
    record_latency "1 MiB write, $path" --rw=write --bs=1M
    record_rate "4 KiB writes, depth 128, $path" --rw=randwrite --bs=4k --iodepth=128
    record_rate "16 KiB writes, depth 32, $path" --rw=randwrite --bs=16k --iodepth=32
    record_bandwidth "1 MiB writes, depth 8, $path" --rw=write --bs=1M --iodepth=8
  done
}

measure_filesystems() {
  local size mount_directory=$work_directory/mount
  mkdir -p "$mount_directory"
  for size in 1Gi 2Ti; do
    run_varve volume create "disk-${size,,}" --size $size >/dev/null
    record_duration "Attach with a device, $size" attach_volume "disk-${size,,}" --node a-0 --device
    record_duration "mkfs.ext4, $size" mkfs.ext4 -q "$device"
    # The mount ends with its namespace, after a failure too.
    record_duration "Mount, fstrim and unmount ext4, $size" unshare --mount \
      sh -c 'mount "$1" "$2" && fstrim "$2" && umount "$2"' sh "$device" "$mount_directory"
    record_duration "mkfs.xfs, $size" mkfs.xfs -qf "$device"
    run_fio_job --rw=randwrite --bs=64k --iodepth=32 "--size=${size%i}" --io_size=256M --norandommap
    record_duration "Discard of the whole volume, $size" blkdiscard --force "$device"
    record_duration "Detach with a device, $size" run_varve volume detach "disk-${size,,}"
  done
}

# record_history_commands LABEL SIZE WRITTEN writes WRITTEN bytes in 4 KiB at random offsets, before and after the instant that it uses.
record_history_commands() {
  local label=$1 volume=history-${2,,} instant
  local writes=(--rw=randwrite --bs=4k --iodepth=128 "--size=${2%i}" "--io_size=$3" --norandommap)
  # The same seed selects the offsets of the first writes.
  local reads=(--rw=randread --bs=4k "--size=${2%i}" --number_ios=1000 --norandommap --randseed=1)
  record_duration "Create, $label" run_varve volume create "$volume" --size "$2"
  attach_volume "$volume" --node a-0
  run_fio_job --rw=write --size=4k
  run_fio_job "${writes[@]}" --randseed=1
  instant=$(format_current_time)
  run_fio_job "${writes[@]}"
  record_duration "Detach after the writes, $label" run_varve volume detach "$volume"
  run_cold record_duration "Attach elsewhere to first read, $label" attach_and_read "$volume" --node a-1
  record_latency "First 1,000 reads after that, $label" "${reads[@]}"
  run_cold record_duration "History, $label" run_varve volume history "$volume"
  run_cold record_duration "Diff, $label" run_varve volume diff "$volume" --from "$instant" --json
  run_cold record_duration "Map, $label" run_varve volume map "$volume" --offset 0 --at "$instant"
  run_cold record_duration "Snapshot, $label" run_varve snapshot create "$volume" past --at "$instant"
  run_cold record_duration "View of the past to first read, $label" attach_and_read "$volume" --node a-2 --at "$instant"
  run_varve volume detach "$volume" --views >/dev/null
  run_cold record_duration "Clone to first read, $label" clone_and_read "$volume" "$instant"
  run_cold record_duration "Restore to first read, $label" restore_and_read "$volume" "$instant"
  record_latency "First 1,000 reads after the restore, $label" "${reads[@]}"
  record_duration "Resize, $label" run_varve volume resize "$volume" --size 4Ti
  record_duration "Delete, $label" run_varve volume delete "$volume" --force
}

clone_and_read() {
  run_varve volume clone "$1" "$1-clone" --at "$2"
  attach_and_read "$1-clone" --node a-3
}

restore_and_read() {
  run_varve volume restore "$1" --to "$2" --force
  attach_and_read "$1" --node a-4
}

measure_history() {
  record_duration "Start of the CLI" run_varve version
  record_history_commands small 64Mi 4M
  record_history_commands large 2Ti "$((VOLUME_GIB * 512))M"
  record_duration "Cluster status" run_varve cluster status
}

# run_for_volumes COUNT SCRIPT runs SCRIPT for the indexes below COUNT, 16 at a time. $0 is the binary, and $1 the index.
run_for_volumes() {
  seq 0 $(($1 - 1)) | VARVE_CONFIG=$data_directory/config.yaml xargs -P 16 -n 1 bash -eo pipefail -c "$2" "${varve_binaries[$system]}"
}

measure_mass_restore() {
  local instant uris=$work_directory/uris
  run_for_volumes 1000 '"$0" volume create "fleet-$1" --size 100Gi --label fleet=true >/dev/null
    "$0" volume attach "fleet-$1" --node "a-$(($1 % 5))" --json' | jq -r .nbd_uri >"$uris"
  write_to_exports "$uris"
  instant=$(format_current_time)
  write_to_exports "$uris"
  record_duration "List 1,000 volumes" run_varve volume list
  record_duration "Restore 1,000 attached volumes, dry run" run_varve volume restore --selector fleet --to "$instant" --force --dry-run
  record_duration "Restore 1,000 attached volumes" run_varve volume restore --selector fleet --to "$instant" --force
}

# write_to_exports FILE writes 512 KiB to each URI in FILE.
write_to_exports() {
  sed 's/^/--name=job --uri=/' "$1" | xargs -n 200 bash -c 'fio --thread --ioengine=nbd --rw=randwrite --bs=16k --size=1G --io_size=512k \
    --iodepth=4 --norandommap --refill_buffers --randrepeat=0 --randseed=$SRANDOM "$@"' bash >/dev/null
}

# record_go_benchmark PACKAGE PATTERN BENCHTIME
record_go_benchmark() {
  VARVE_TEST_BINARY=${varve_binaries[$system]} go -C "$script_directory/.." test "$1" -run '^$' -bench "$2" -benchtime "$3" |
    awk '/^Benchmark/ && NF > 2 {
      sub(/^Benchmark/, "", $1); sub(/-[0-9]+$/, "", $1)
      for (i = 3; i < NF; i += 2) if ($(i + 1) != "ns/op") print $1 ": " $(i + 1) "\t" $i
      next
    } { print >"/dev/stderr" }' | record_results
}

measure_csi() { record_go_benchmark ./test/csi Calls 3x; }

source "$(dirname "$(realpath "$0")")/compare.sh"
