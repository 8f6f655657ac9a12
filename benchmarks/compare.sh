#!/usr/bin/env bash
# Compares storage systems in alternating runs on this machine, and prints a table of median (minimum to maximum).
#   benchmarks/compare.sh [SYSTEM...]        default: varve baseline ceph nbdkit
# SYSTEM is "varve" (this checkout), "ceph", "nbdkit" (one unreplicated copy), a git revision, NAME=BINARY, or NAME=DRIVER.sh (see systems.sh).
# Environment: WORKLOADS (default: all in workloads.sh), ROUNDS (3), RUN_SECONDS (60), VOLUME_GIB (4), MAX_WRITE_GIB (12; a fio job ends early
# after writing that much), TMPDIR (the disk under test; 60 GiB with the defaults), RETENTION_SECONDS (makes "fleet" a capacity trial),
# EXPORTS_BINARY (a build of benchmarks/exports). Debian packages: fio jq nbdkit qemu-utils qemu-block-extra, and those that ceph-rbd.sh names.
set -euo pipefail
shopt -s inherit_errexit
script_directory=$(dirname "$(realpath "$0")")
source "$script_directory/systems.sh"
source "$script_directory/workloads.sh"
: "${WORKLOADS:=$all_workloads}" "${ROUNDS:=3}" "${RUN_SECONDS:=60}" "${VOLUME_GIB:=4}" "${MAX_WRITE_GIB:=12}"
(($# > 0)) || set -- varve baseline ceph nbdkit

work_directory=$(mktemp -d)
results=$work_directory/results.tsv
trap 'stop_system; rm -rf "$work_directory"' EXIT

# record_results reads lines of MEASURE, a tab and VALUE.
record_results() { sed "s/^/$system\t/" | tee -a "$results" >&2; }

print_table() {
  jq -Rrn '
    def distinct: reduce .[] as $item ([]; if index([$item]) then . else . + [$item] end);
    def format: if . < 10 then (. * 100 | round) / 100 elif . < 100 then (. * 10 | round) / 10 else round end;
    def cell: sort | if length == 0 then "" else "\(.[length / 2 | floor] | format) (\(first | format) to \(last | format))" end;
    [inputs | split("\t")] | . as $rows | (map(.[0]) | distinct) as $systems
    | ["Measure"] + $systems, [range(($systems | length) + 1) | "---"],
      (map(.[1]) | distinct[] | . as $measure
        | [.] + [$systems[] as $system | [$rows[] | select(.[:2] == [$system, $measure]) | .[2] | tonumber] | cell])
    | "| \(join(" | ")) |"' "$results"
}

for argument; do prepare_system "$argument"; done
for ((round = 1; round <= ROUNDS; round++)); do
  for argument; do
    system=${argument%%=*}
    start_system
    for workload in $WORKLOADS; do "measure_${workload%:*}" "${workload#*:}"; done
    require_running_servers
    stop_system
  done
done
print_table
