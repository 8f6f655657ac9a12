# shellcheck shell=bash
# Ceph RBD with five OSDs. systems.sh describes the functions.

start_servers() {
  export CEPH_CONF=$data_directory/ceph.conf
  IMAGE_SIZE_GIB=$VOLUME_GIB OSD_SIZE_GIB=$((VOLUME_GIB * 3 / 4 + 2)) "$script_directory/ceph-rbd.sh" up "$data_directory" >&2
  # Concurrent clients would otherwise pass the image's lock around.
  rbd feature disable bench fast-diff object-map exclusive-lock
  fio_target=(--ioengine=rbd --pool=rbd --rbdname=bench)
}

stop_servers() { "$script_directory/ceph-rbd.sh" down "$data_directory"; }

list_server_pids() { cat "$data_directory"/*.pid; }

# Without a client cache, a write is durable at its reply, so the gateway may omit the flush that emulates FUA.
export_volume() {
  rbd create "export-$1" --size "${export_mib}M" --image-feature layering
  start_gateway "$data_directory/$1.socket" qemu-nbd --persistent --socket "$data_directory/$1.socket" \
    --image-opts "driver=rbd,pool=rbd,image=export-$1,conf=$CEPH_CONF,cache.direct=on,cache.no-flush=on"
}
