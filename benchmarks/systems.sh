# shellcheck shell=bash
# Starts and stops the systems of compare.sh. One runs at a time, and it starts empty.
#
# A driver, such as systems/ceph.sh, keeps its files in data_directory and defines:
#   start_servers         starts the system, and sets fio_target to the arguments with which fio reaches a volume of VOLUME_GIB
#   stop_servers
#   list_server_pids
#   export_volume INDEX   creates a volume of export_mib and prints its NBD URI; it may call start_gateway for that
#   list_metrics_urls     optional: Prometheus endpoints that report deferred work under Varve's metric names
#   keeps_history=true    optional: overwrites take new space, so the system restarts empty between large workloads

declare -A drivers varve_binaries
export_mib=16

prepare_system() {
  local name=${1%%=*} source_directory=$script_directory/..
  drivers[$name]=$script_directory/systems/varve.sh
  case $1 in
  ceph | nbdkit) drivers[$name]=$script_directory/systems/$name.sh ;;
  *=*.sh) drivers[$name]=$(realpath -e "${1#*=}") ;;
  *=*) varve_binaries[$name]=$(realpath -e "${1#*=}") ;;
  *)
    if [[ $1 != varve ]]; then
      git -C "$source_directory" archive --prefix="source-$1/" "$1" | tar -x -C "$work_directory"
      source_directory=$work_directory/source-$1
    fi
    varve_binaries[$1]=$work_directory/varve-$1
    CGO_ENABLED=0 go -C "$source_directory" build -o "${varve_binaries[$1]}" ./cmd/varve
    ;;
  esac
}

is_varve() { [[ -v varve_binaries[$system] ]]; }

start_system() {
  data_directory=$work_directory/data
  is_filled=false has_large_history=false keeps_history=false export_count=0
  list_metrics_urls() { :; }
  # shellcheck source=/dev/null
  source "${drivers[$system]}"
  mkdir "$data_directory"
  start_servers
}

stop_system() {
  [[ -d ${data_directory:-} ]] || return 0
  stop_gateways
  stop_servers
  rm -rf "$data_directory"
  sync --file-system "$work_directory"
}

# prepare_large_workload frees the space of the previous one.
prepare_large_workload() {
  if ((export_count > 0)) || { $keeps_history && { $has_large_history || $is_filled; }; }; then
    require_running_servers
    stop_system
    start_system
  fi
  has_large_history=true
}

# select_node_index VOLUME_INDEX distributes volumes over five nodes as `varve bench` does.
select_node_index() { echo $((($1 + $1 / 5) % 5)); }

# start_gateway SOCKET COMMAND... starts an NBD server for a system that has none, and prints its URI.
start_gateway() {
  "${@:2}" >&2 &
  echo $! >>"$work_directory/gateways"
  until [[ -S $1 ]]; do
    kill -0 $! || return
    sleep 0.05
  done
  echo "nbd+unix:///?socket=$1"
}

list_gateway_pids() { [[ ! -f $work_directory/gateways ]] || cat "$work_directory/gateways"; }

# A gateway may have exited with its client, and another process may have its ID now.
stop_gateways() {
  local pid
  for pid in $(list_gateway_pids); do
    if grep -qsF "$data_directory" "/proc/$pid/cmdline"; then kill -KILL "$pid" || true; fi
  done
  rm -f "$work_directory/gateways"
}

# A system that has lost a process writes fewer copies, so its figures are invalid.
require_running_servers() { list_server_pids | xargs -n 1 kill -0; }

read_server_cpu_seconds() {
  list_server_pids | sed 's,.*,/proc/&/stat,' | xargs awk -v rate="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { print ticks / rate }'
}

# evict_page_cache [PATTERN] makes the next reads come from the disk. Every system keeps the caches in its processes.
evict_page_cache() {
  sync --file-system "$work_directory"
  find "$data_directory" -type f -name "${1:-*}" -exec dd if={} iflag=nocache count=0 status=none ';' 2>/dev/null || true
}
