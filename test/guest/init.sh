#!/bin/busybox sh
# Process 1 of the guest: builds a root file system in memory, runs /control/script and powers off.
set -eu
/bin/busybox --install -s /bin
while read -r module; do insmod "/modules/$module"; done </modules/order

mount_directory() { # TYPE SOURCE DIRECTORY [OPTIONS]
  mkdir -p "$3"
  mount -t "$1" -o "${4:-rw}" "$2" "$3"
}
share_options=trans=virtio,version=9p2000.L,msize=512000

mount_directory tmpfs tmpfs /guest mode=755,size=90%
cd /guest
mkdir -p .usr/upper .usr/work etc root run var/lib var/log
mkdir -m 1777 tmp var/tmp
ln -s usr/bin usr/sbin usr/lib usr/lib64 .
ln -s ../run var/run
ln -s ../proc/self/mounts etc/mtab
echo 'root:x:0:0::/root:/bin/sh' >etc/passwd
echo 'root:x:0:' >etc/group
echo '127.0.0.1 localhost guest' >etc/hosts

mount_directory 9p usr .usr/lower "$share_options,ro,cache=loose"
mount_directory overlay overlay usr lowerdir=.usr/lower,upperdir=.usr/upper,workdir=.usr/work
mount_directory 9p alternatives etc/alternatives "$share_options,ro,cache=loose"
mount_directory 9p modules usr/lib/modules "$share_options,ro,cache=loose"
mount_directory 9p control control "$share_options"
mount_directory 9p shared shared "$share_options,cache=mmap"
mount_directory proc proc proc
mount_directory sysfs sysfs sys
mount_directory cgroup2 cgroup2 sys/fs/cgroup
mount_directory devtmpfs devtmpfs dev
mount_directory devpts devpts dev/pts
mount_directory tmpfs tmpfs dev/shm
ln -s /proc/self/fd dev/fd
cp /bin/busybox usr/bin/busybox
hostname guest
ip link set lo up
# The kernel booted on one CPU, because parallel emulation can crash it while it patches its own code.
for cpu in sys/devices/system/cpu/cpu*/online; do [ ! -e "$cpu" ] || echo 1 >"$cpu"; done

export HOME=/root PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/bin
echo 'bash -euo pipefail /control/script; echo $? >/control/status' >run-script
if [ "$use_systemd" = true ]; then
  tr -d - <proc/sys/kernel/random/uuid >etc/machine-id # Without one, systemd enables every installed service.
  mkdir -p etc/systemd/system/multi-user.target.wants
  ln -s /dev/null etc/systemd/system/getty.target
  ln -s ../script.service etc/systemd/system/multi-user.target.wants/
  cat >etc/systemd/system/script.service <<'END'
[Unit]
SuccessAction=poweroff
FailureAction=poweroff-immediate
[Service]
ExecStart=/bin/sh -c '. /run-script; grep -qx 0 /control/status'
StandardOutput=tty
TimeoutStopSec=1
END
  exec /bin/busybox switch_root /guest /lib/systemd/systemd
fi
exec /bin/busybox switch_root /guest /bin/sh -c '. /run-script; busybox poweroff -n -f'
