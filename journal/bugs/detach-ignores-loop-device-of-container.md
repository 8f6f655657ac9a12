# A detach fenced a device behind a loop device of another container

Found by a model reading the code. With `mount -o loop` on a device file of another mount namespace, `volume detach` succeeded.

**Cause.** The check resolved the backing path from sysfs in its own namespace, where it names no file or another device.

**Fix.** `LOOP_GET_STATUS64` gives the device number of every loop device but the nodes' own. A first version skipped the paths of regular files; a model testing the fixes showed that the target of another container's bind mount is one. That call waits if the backing file's server hangs, and the waiting process may be unable to exit. So a further child makes the calls, and its parent needs only the output. A device that gives no answer in 1 s is judged by its path, as before: device files are on file systems without a server. Resolving the path under each `/proc/PID/root` was rejected, because a node in a pod sees no other processes.

**Cost:** two more processes per detach on a machine with such loop devices, and up to 4 s if one of them hangs.

**Test:** `TestFindUserSeesLoopDeviceWhoseBackingPathIsNotVisible`.
