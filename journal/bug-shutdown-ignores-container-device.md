# A shutdown did not wait for a container's raw device

Found by a model testing the systemd unit in a guest. A program had the device open under another path, or through a loop device. The node stopped at once, the program's last write blocked, and the power-off took 275 s instead of 21 s.

**Cause.** `unmount-devices` compared the text of the links in `/proc/PID/fd`, and `lsblk` does not list loop devices on a device.

**Fix.** The script compares the device numbers of open and mapped files, and follows loop devices that have the device's file in `/dev` or a bind mount of it.

**Not changed.** By reading, it still misses a lazily unmounted file system, a busy btrfs, and a loop device on another device file.

**Test.** `TestShutdownScriptFindsADeviceThatIsOpenUnderAnotherPath`.
