# shellcheck shell=bash
# Starts and stops the systems of compare.sh. Varve and nbdkit start empty in each round; Ceph stays up, idle between its turns.

declare -A varve_binaries

prepare_system() {
  local source_directory=$script_directory/..
  case $1 in
  ceph)
    IMAGE_SIZE_GIB=$VOLUME_GIB OSD_SIZE_GIB=$((VOLUME_GIB + 4)) "$script_directory/ceph-rbd.sh" up "$work_directory/ceph" >&2
    # Concurrent clients would otherwise pass the image's lock around.
    rbd --conf "$work_directory/ceph/ceph.conf" feature disable bench fast-diff object-map exclusive-lock
    ;;
  nbdkit) ;;
  *=*) varve_binaries[${1%%=*}]=$(realpath "${1#*=}") ;;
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

run_varve() { VARVE_CONFIG=$data_directory/config.yaml "${varve_binaries[$system]}" "$@"; }

# start_system sets fio_target, the arguments with which fio reaches the volume.
start_system() {
  data_directory=$work_directory/data
  is_filled=false
  mkdir "$data_directory"
  case $system in
  ceph)
    export CEPH_CONF=$work_directory/ceph/ceph.conf
    fio_target=(--ioengine=rbd --pool=rbd --rbdname=bench)
    ;;
  nbdkit)
    truncate -s "${VOLUME_GIB}G" "$data_directory/image"
    nbdkit --unix "$data_directory/socket" --pidfile "$data_directory/pid" file "$data_directory/image"
    fio_target=(--ioengine=nbd "--uri=nbd+unix:///?socket=$data_directory/socket")
    ;;
  *)
    run_varve dev up --dir "$data_directory" --detach >/dev/null
    run_varve volume create fio --size "${VOLUME_GIB}Gi" >/dev/null
    fio_target=(--ioengine=nbd "--uri=$(run_varve volume attach fio --node a-0 --json | jq -r .nbd_uri)")
    ;;
  esac
}

stop_system() {
  [[ -d ${data_directory:-} ]] || return 0
  case $system in
  ceph) ;;
  nbdkit) kill "$(list_server_pids)" ;;
  *) run_varve dev down --dir "$data_directory" >/dev/null ;;
  esac
  rm -rf "$data_directory"
  sync --file-system "$work_directory"
}

# A system that has lost a process writes fewer copies, so its figures are invalid.
require_running_servers() { list_server_pids | xargs -n 1 kill -0; }

stop_ceph() { [[ ! -d $work_directory/ceph ]] || "$script_directory/ceph-rbd.sh" down "$work_directory/ceph"; }

list_server_pids() {
  case $system in
  ceph) cat "$work_directory"/ceph/*.pid ;;
  nbdkit) cat "$data_directory/pid" ;;
  *) run_varve dev status --dir "$data_directory" --json | jq '.nodes[].pid' ;;
  esac
}

read_server_cpu_seconds() {
  list_server_pids | sed 's,.*,/proc/&/stat,' | xargs awk -v rate="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { print ticks / rate }'
}

# evict_page_cache [PATTERN] makes the next reads come from the disk. Ceph uses direct I/O and keeps its own caches.
evict_page_cache() {
  sync --file-system "$work_directory"
  find "$data_directory" -type f -name "${1:-*}" -exec dd if={} iflag=nocache count=0 status=none ';' 2>/dev/null || true
}
