# A detach fenced a device that was mounted through a loop device

Found by a model testing the fixes. After `mount -o loop DEVICE`, `volume detach` succeeded, and the next `fsync` failed.

**Cause.** The loop driver holds its backing file in no process and not exclusively, and the mount has another device number.

**Fix.** The check includes the loop devices whose backing file is the device, and their partitions. An idle one does not count, because the kubelet keeps one on each raw block volume. The backing file is found by its path in sysfs, from cached directory entries: `LOOP_GET_STATUS64` would wait for the file server of every unrelated loop device. A path that exists only in another container needed [another fix](detach-ignores-loop-device-of-container.md).

**Cost:** one lookup per loop device of the machine.

**Test:** `TestFindUserSeesUserOfStackedLoopDevice`.
