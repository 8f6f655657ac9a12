# shellcheck shell=bash
# One unreplicated copy in a file. systems.sh describes the functions.

start_servers() {
  mkdir "$data_directory/images"
  truncate -s "${VOLUME_GIB}G" "$data_directory/images/fio"
  nbdkit --unix "$data_directory/socket" --pidfile "$data_directory/pid" file "dir=$data_directory/images"
  fio_target=(--ioengine=nbd "--uri=nbd+unix:///fio?socket=$data_directory/socket")
}

stop_servers() { kill "$(list_server_pids)"; }

list_server_pids() { cat "$data_directory/pid"; }

export_volume() {
  truncate -s "${export_mib}M" "$data_directory/images/$1"
  echo "nbd+unix:///$1?socket=$data_directory/socket"
}
