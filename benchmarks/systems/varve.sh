# shellcheck shell=bash
# Five nodes of Varve. systems.sh describes the functions.

keeps_history=true

run_varve() { VARVE_CONFIG=$data_directory/config.yaml "${varve_binaries[$system]}" "$@"; }

# create_attached_volume NAME SIZE NODE_NUMBER prints the NBD URI.
create_attached_volume() {
  run_varve volume create "$1" --size "$2" --retention "${RETENTION_SECONDS:-604800}s" >/dev/null
  run_varve volume attach "$1" --node "a-$3" --json | jq -r .nbd_uri
}

start_servers() {
  run_varve dev up --dir "$data_directory" --detach >/dev/null
  fio_target=(--ioengine=nbd "--uri=$(create_attached_volume fio "${VOLUME_GIB}Gi" 0)")
  if [[ -v RETENTION_SECONDS ]]; then
    repeat_collections >/dev/null &
    collector_pid=$!
  fi
}

repeat_collections() {
  trap 'jobs -pr | xargs -r kill; exit' TERM
  while true; do
    sleep "$RETENTION_SECONDS" &
    "${varve_binaries[$system]}" --config "$data_directory/config.yaml" cluster gc & # The growth of the pool shows whether a failure mattered.
    wait
  done
}

stop_servers() {
  [[ ! -v RETENTION_SECONDS ]] || kill "$collector_pid" || true
  run_varve dev down --dir "$data_directory" >/dev/null
}

list_server_pids() { run_varve dev status --dir "$data_directory" --json | jq '.nodes[].pid'; }

list_metrics_urls() { run_varve dev status --dir "$data_directory" --json | jq -r '.nodes[].metrics_url'; }

export_volume() { create_attached_volume "export-$1" "${export_mib}Mi" "$(select_node_index "$1")"; }
