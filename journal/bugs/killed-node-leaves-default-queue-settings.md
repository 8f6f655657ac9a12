# A killed node left a new device with the default queue settings

Found by a model testing kernel NBD. A node that was killed right after the device had appeared left it with `mq-deadline` and writeback throttling, in 2 of 2 attempts in a guest. A loop device had the same gap, and could also keep its write cache.

**Cause.** Only the creation applied these settings. The next process resumed the device as it was.

**Fix.** One setting is written last and marks a complete setup: `io_timeout` on NBD, and `write_cache` on a loop device. A device that is resumed without it gets all settings.
Applying them at every resumption was rejected: it would replace an operator's scheduler, and each write waits for the requests in flight.

**Cost.** One child process per resumed loop device. The settings of a new loop device no longer share one freeze of its queue.

**Test.** `TestRestartCompletesOnlyAnInterruptedQueueSetup`, which reaches the NBD driver only in `test/devices/kernelnbd`.
