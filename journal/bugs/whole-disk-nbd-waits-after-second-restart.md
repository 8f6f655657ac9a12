# I/O on a whole-disk NBD device waited 30 s after a restart

Suspected by a model testing kernel NBD. In a guest, a write that was sent right after one reconnection and was unanswered at the next stop completed after 32 s.
That test controls the backend. Two pairs of kills of a real node missed the window.

**Cause.** Every reconnection of a writable whole disk [set the driver's timeout](kernel-nbd-never-reconnects-after-queue-tuning.md), which resets the block layer's timer to 30 s until the next step restores 2 s.
A request keeps the timer that it started with, and is resent only when that expires.

**Fix.** The reconnection sets only the dead connection timeout, which leaves the timer alone. The next step resets the driver's timeout only if the timer shows an interrupted resize.
Until then, that timeout can close the socket and requeue a request, but fails none.

**Cost.** None.

**Test.** `TestUnpartitionedNBDDeviceResendsPromptlyAfterTwoRestarts`, which runs in `test/devices/kernelnbd`.
