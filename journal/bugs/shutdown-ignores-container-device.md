# A shutdown did not wait for a container's raw device

Found by a model testing the systemd unit in a guest. A program had the device open under another path, or through a loop device. The node stopped at once, the program's last write blocked, and the power-off took 275 s instead of 21 s.

**Cause.** `unmount-devices` compared the text of the links in `/proc/PID/fd`, and `lsblk` does not list loop devices on a device.

**Fix.** The script compares the device numbers of open and mapped files, and follows loop devices that have the device's file in `/dev` or a bind mount of it.

The script also missed a lazily unmounted file system and a busy btrfs, because no `mountinfo` has their device's number. It now looks in `/sys/fs`, where ext4, XFS and btrfs list a device until they release it.
For other types it tries an `O_EXCL` open. That also fails under an idle LVM or LUKS mapping, which would delay each shutdown by 5 minutes, so it counts only if `/proc/filesystems` has the device's type.

`losetup --associated` compares inodes, and missed a loop device on another device file, such as one that a container created. `LOOP_GET_STATUS64` reports the device that the backing file names, and the script now compares that.

**Cost.** `sh` has neither call, so these two checks use `perl`, which Debian always has. Without it, the script omits them.

**Test.** `TestShutdownScriptFindsADeviceThatIsOpenUnderAnotherPath`, `TestShutdownScriptFindsAFileSystemWithoutAMountPoint`, `TestShutdownScriptFindsAFileSystemOfAnotherTypeWithoutAMountPoint`, `TestShutdownScriptFindsALoopDeviceOnAnotherDeviceFile`.
