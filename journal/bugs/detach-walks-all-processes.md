# Each detach walked all processes twice, and did not name a mount in another namespace

The search for a device's users read the threads, descriptors and mappings of every process, before and after the write-back. A drain was quadratic in the number of pods.

**Fix.** One child process lists all open block devices, and concurrent detaches share the next such list. It looks up each mapped file once, and threads only if the main one has exited.
The search is repeated only after a write-back of 100 ms or more. The kernel has no count of a device's openers that could replace the walk.

110 concurrent unstages beside about 470 processes, one run each on a loaded machine; the parts were not measured separately:

| Version | CPU of the node's child processes | Duration |
| --- | --- | --- |
| Before | 13.0 s | 4.7 s |
| After | 4.5 s | 2.6 s |

If only the exclusive open finds a user, the child now reads each mount namespace, and names the mount point and a process in it.

**Tests.** `TestCallersShareOnlyALaterSuccessfulRead` and `TestFindUserNamesMountInOtherNamespace`.
