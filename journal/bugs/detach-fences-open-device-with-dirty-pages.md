# A plain detach fenced an open device

Found by a model testing connectors. With a write limit and 16 MiB of dirty pages, `volume detach` succeeded after 5 s, and the process's `fsync` failed.

**Cause.** The check synced the device before it looked for processes, and the command took a writer that published nothing for 5 s, or was silent for 500 ms, for absent. The check of a view was skipped after the same silence. The node also reported a suspended device as unused, and the check waited behind a resize.

**Fix.** The check looks for mounts and processes before it opens the device, and again after the write-back. It covers suspended devices and takes no lock of a resize. Before it fences a device or ends a view, the command needs the answer "unused", unless the node is down. If the node is up and silent for 10 s, it fails.

**Cost:** the detach of a device whose node has just died waits until the node is down, usually 3 s instead of 0.5 s. It waits for the whole write-back of a closed device. A mounted device whose writer cannot start is now refused too; `attach --force` still ends it.

**Test:** `TestFindUserDoesNotWaitForWriteBackOfOpenDevice`, `TestFindUserSeesDeviceDuringResizeAndWhileSuspended`, `TestDetachDoesNotFenceDeviceWhoseCheckIsSlow`, `TestDetachEndsDevicesOfSilentNodeOnlyOnceItIsDown`.
