#!/usr/bin/env bash
# Measures cold reads on five nodes of one machine, alternating the binaries. Prints one JSON line per pass.
# Usage: benchmarks/reads.sh PARENT_DIRECTORY BINARY...
# Environment: ROUNDS (3), DURATION in seconds per load (60), SIZE_GIB of the volume (4), and LOADS, which names keys of load_flags.
# Needs fio with the nbd engine, jq, and four times SIZE_GIB of free space.
set -euo pipefail

directory=$(mktemp -d "$1/varve-reads-XXXXXX")
shift
duration=${DURATION:-60} size_gib=${SIZE_GIB:-4}
export VARVE_CONFIG=$directory/config.yaml
declare -A load_flags=(
	[depth1]="--rw=randread --bs=4k --iodepth=1"
	[depth1-uncached-index]="--rw=randread --bs=4k --iodepth=1 --number_ios=20000"
	[depth32]="--rw=randread --bs=4k --iodepth=32"
	[sequential]="--rw=read --bs=1M --iodepth=8"
)

remove_cluster() {
	"$varve" dev down --dir "$directory" >/dev/null 2>&1 || true
	rm -rf "$directory"
}

run_fio() {
	fio --name=job --ioengine=nbd --uri="$uri" --size="${size_gib}G" --refill_buffers --randseed="$RANDOM" \
		--lat_percentiles=1 --output-format=json "$@" | sed -n '/^{/,$p'
}

# Prints the CPU ticks of all nodes and the bytes that they have read from disk.
read_counters() {
	for pid in $pids; do
		awk '{ printf "%d ", $14 + $15 }' "/proc/$pid/stat"
		awk '/^read_bytes/ { print $2 }' "/proc/$pid/io"
	done | awk '{ ticks += $1; bytes += $2 } END { printf "[%.0f, %.0f]", ticks, bytes }'
}

# Empties the caches of blocks, and fills those of the indexes. A clone has no heat map.
reset_caches() {
	"$varve" volume detach "$volume"
	"$varve" dev down --dir "$directory"
	find "$directory" -type d -name cache -prune -exec rm -r {} +
	"$varve" dev up --dir "$directory" --detach
	pids=$("$varve" dev status --dir "$directory" --json | jq '.nodes[].pid')
	volume=clone-$SECONDS
	"$varve" volume clone data "$volume"
	uri=$("$varve" volume attach "$volume" --node a-0 --json | jq -r .nbd_uri)
	until "$varve" cluster status --json | jq -e .healthy; do sleep 0.5; done
	run_fio --rw=read:508k --bs=4k --iodepth=16 --number_ios=$((size_gib * 2048))
	find "$directory" \( -name '*.pack' -o -name '*.segment' \) -print0 | xargs -0 -I{} dd if={} iflag=nocache count=0 || true
	[[ $load == *uncached-index ]] || find "$directory" -name '*.segment' -exec cat {} + || true
}

measure_pass() {
	reset_caches >/dev/null 2>"$directory/reset.log"
	local before result
	before=$(read_counters)
	# shellcheck disable=SC2086
	result=$(run_fio ${load_flags[$load]} --runtime="$duration")
	jq -c --arg binary "$varve" --arg load "$load" --argjson before "$before" --argjson after "$(read_counters)" '.jobs[0].read | {
		$binary, $load, seconds: (.runtime / 1000 | ceil), reads_per_second: (.iops | round),
		p50_us: (.lat_ns.percentile["50.000000"] / 1000 | round), p99_us: (.lat_ns.percentile["99.000000"] / 1000 | round),
		cpu_us: (($after[0] - $before[0]) * 10000 / .total_ios | round), disk_bytes: (($after[1] - $before[1]) / .total_ios | round)}' <<<"$result"
}

trap remove_cluster EXIT
for _ in $(seq "${ROUNDS:-3}"); do
	for varve in "$@"; do
		volume=data
		"$varve" dev up --dir "$directory" --detach >&2
		"$varve" volume create data --size "${size_gib}Gi" >&2
		uri=$("$varve" volume attach data --node a-0 --json | jq -r .nbd_uri)
		run_fio --rw=write --bs=1M --iodepth=8 >/dev/null
		for load in ${LOADS:-depth1 depth32 sequential}; do
			for ((elapsed = 0; elapsed < duration; elapsed += $(jq .seconds "$directory/pass.json"))); do
				measure_pass >"$directory/pass.json"
				cat "$directory/pass.json"
			done
		done
		remove_cluster
	done
done
