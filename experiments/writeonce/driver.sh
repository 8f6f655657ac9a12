# shellcheck shell=bash
# Five nodes of the prototype, as a driver of benchmarks/compare.sh.
# Environment: WRITEONCE_BINARY (default: a new build), and SPARE_MIB (default 4096), the files that each node writes before
# the measurement. They stand for those that expiry recycles. Beyond them, a node writes zeros ahead of the data.

keeps_history=true
writeonce_source=$(dirname "${BASH_SOURCE[0]}")

# create_volume NODE_NUMBER SIZE_BYTES prints the NBD URI.
create_volume() {
  curl --fail --silent --show-error --noproxy '*' --retry 5 --retry-connrefused --request POST \
    "http://$(jq -r ".http_addresses[\"$1\"]" "$data_directory/cluster.json")/volumes/$2"
}

start_servers() {
  local index
  if [[ ! -v WRITEONCE_BINARY ]]; then
    WRITEONCE_BINARY=$work_directory/writeonce
    CGO_ENABLED=0 go -C "$writeonce_source" build -o "$WRITEONCE_BINARY"
  fi
  "$WRITEONCE_BINARY" init "$data_directory" "${RETENTION_SECONDS:-0}s"
  writeonce_pids=()
  for index in 0 1 2 3 4; do
    "$WRITEONCE_BINARY" run "$data_directory" "$index" "${SPARE_MIB:-4096}" >&2 &
    writeonce_pids+=($!)
  done
  fio_target=(--ioengine=nbd "--uri=$(create_volume 0 $((VOLUME_GIB << 30)))")
}

stop_servers() {
  kill "${writeonce_pids[@]}" || true
  wait "${writeonce_pids[@]}" || true
}

list_server_pids() { printf '%s\n' "${writeonce_pids[@]}"; }

list_metrics_urls() { jq -r '"http://\(.http_addresses[])/metrics"' "$data_directory/cluster.json"; }

export_volume() { create_volume "$(select_node_index "$1")" $((export_mib << 20)); }
