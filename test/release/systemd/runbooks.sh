# The script of a guest. The test sets driver and node, and calls run_first_boot or run_second_boot.
# Only /dev/vda and /shared outlive a boot.
export VARVE_CONFIG=/shared/east/config.yaml SYSTEMD_PAGER=
set -o errtrace
trap 'echo "failed: $BASH_COMMAND"; journalctl --lines 40' ERR

log_step() { echo "$SECONDS s: $*"; }
get_property() { systemctl show varve --value --property "$1"; }
get_node_field() { varve --json cluster status | jq -r --arg name "$node" ".nodes[] | select(.name == \$name) | .$1"; }
attach_device() { varve --json volume attach "$1" --node "$node" --device | jq -r .device; }

wait_until_healthy() {
  until varve --json cluster status | jq '.healthy and all(.nodes[]; .state == "up" or .state == "destroyed")' | grep -q true; do sleep 1; done
}

prepare_machine() {
  mkdir -p /etc/modprobe.d /etc/apt/{apt.conf,preferences,sources.list}.d /var/lib/dpkg/info /var/{cache,lib,log}/apt
  [[ $driver == nbd ]] || echo 'install nbd /bin/false' >/etc/modprobe.d/nbd.conf
  printf '%s\n' 'Package: procps' 'Status: install ok installed' 'Version: 1' 'Architecture: all' 'Maintainer: test' 'Description: test' >/var/lib/dpkg/status
  touch /var/lib/dpkg/info/procps.list
  dpkg --fsys-tarfile /shared/udev_*.deb | tar -x -C / --keep-directory-symlink
  systemctl daemon-reload
  systemctl start systemd-udevd systemd-udev-trigger
  udevadm wait /dev/vda
}

install_node() {
  log_step install
  apt-get install -qq /shared/varve_"$1"_amd64.deb
  [[ $(get_property ActiveState) == inactive ]]
  mount --mkdir /dev/vda /var/lib/varve
  install -m 600 /shared/east/join.yaml /etc/varve/
  sed -i "s/^VARVE_ADVERTISE=.*/VARVE_ADVERTISE=$node:7400/" /etc/varve/node.env
  systemctl enable --now varve
  until busybox wget -q -O - http://127.0.0.1:9740/readyz &>/dev/null; do sleep 1; done
  wait_until_healthy
}

# Usage: mount_new_volume NAME OPTIONS
mount_new_volume() {
  local device
  varve volume create "$1" --size 1Gi >/dev/null
  device=$(attach_device "$1")
  [[ $device == /dev/$driver* ]]
  mkfs.ext4 -q "$device"
  [[ $driver != nbd ]] || : >"${device%p1}" # udev rescans the partitions of a disk that was open for writing.
  udevadm settle
  mount --mkdir -o "$2" "$device" "/mnt/$1"
}

# Usage: verify_volume NAME. Requires a cleanly unmounted file system with the content of /shared/expected.
verify_volume() {
  local device
  device=$(attach_device "$1")
  [[ $(dumpe2fs -h "$device") != *needs_recovery* ]]
  e2fsck -fn "$device"
  mount --mkdir "$device" "/mnt/$1"
  cmp /shared/expected "/mnt/$1/file"
  umount "/mnt/$1"
  varve volume detach "$1"
}

write_until_stopped() {
  until [[ -e /tmp/stop ]]; do
    head -c 64K /dev/urandom >/tmp/written
    dd status=none bs=64K if=/tmp/written of=/mnt/orders/load oflag=direct conv=fsync
    dd status=none bs=64K if=/mnt/orders/load iflag=direct | cmp /tmp/written
    touch /tmp/progress
  done
}

# Usage: run_under_load COMMAND... Requires that I/O on /mnt/orders continues without an error.
run_under_load() {
  log_step "$*"
  rm -f /tmp/stop /tmp/progress
  write_until_stopped &
  until [[ -e /tmp/progress ]]; do sleep 0.1; done
  "$@"
  wait_until_healthy
  touch /tmp/stop
  wait $!
}

# Usage: resize_mounted_volume NAME SIZE. Also requires that udev finds the file system on the mounted device only.
resize_mounted_volume() {
  local device
  device=$(attach_device "$1")
  varve volume resize "$1" --size "$2"
  udevadm trigger --settle --subsystem-match=block
  resize2fs "$device"
  [[ $(realpath "/dev/disk/by-uuid/$(blkid --output value --match-tag UUID "$device")") == "$device" ]]
}

run_first_boot() {
  local pid
  prepare_machine
  install_node 1.0.0
  mount_new_volume orders _netdev
  run_under_load resize_mounted_volume orders 2Gi
  run_under_load systemctl restart varve
  run_under_load systemctl kill --kill-who=main --signal=KILL varve
  [[ $(get_property NRestarts) == 1 ]]

  pid=$(get_property MainPID)
  run_under_load systemctl reload varve
  run_under_load apt-get install -qq /shared/varve_1.0.1_amd64.deb
  mount_new_volume plain defaults # The running node's executable has been replaced.
  [[ $(get_property MainPID) == "$pid" && $(get_node_field version) == 1.0.0 ]]
  run_under_load systemctl restart varve
  [[ $(get_node_field version) == 1.0.1 ]]

  log_step shut down with unsynced data
  mount_new_volume busy defaults
  # Like a container, this service has its own copy of the mount. It writes while it stops.
  systemd-run unshare --mount sh -c 'trap "sleep 20; cp /shared/expected /mnt/busy/file; exit" TERM; umount /mnt/orders /mnt/plain; touch /tmp/started; sleep infinity'
  until [[ -e /tmp/started ]]; do sleep 0.1; done
  head -c 4M /dev/urandom | tee /mnt/{orders,plain}/file >/shared/expected
}

run_second_boot() {
  prepare_machine
  install_node 1.0.1
  verify_volume orders
  verify_volume plain
  verify_volume busy

  log_step remove the package
  apt-get remove -qq varve
  [[ -f /etc/varve/join.yaml && -d /var/lib/varve/pool ]]
  while pgrep -ax varve; do sleep 1; done
  apt-get install -qq /shared/varve_1.0.1_amd64.deb
  systemctl enable --now varve
  wait_until_healthy

  log_step retire the node
  varve node remove "$node"
  until [[ $(get_property ActiveState) == inactive ]]; do
    [[ $(get_property NRestarts) == 0 ]]
    sleep 1
  done
}
