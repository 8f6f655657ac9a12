# Corrupt copies that return

## Problem

One of 1,200 simulated seeds (622035) lost a block when two disks were erased at `healthy`. A third node had returned on an image that was saved after a bit flip
and before the scrub that repaired it. Its index equalled those of the other owners, so no comparison found anything.

## Choice

The serial already revealed an older image. Such a store is now scrubbed, and the pool is unhealthy until the scrub and its repairs have ended. The disks keep
the old serial until then, so a restart repeats the scrub. Scrubbing at every start would be simpler, but takes hours per node in a rolling restart.

That alone left two gaps:

- The serial rose only every 5 s, so an image could return unnoticed just after a repair. Each loss now raises it before the pool is healthy.
- A discarded copy leaves only the index in memory. A plain crash before the next checkpoint or the replacement brought it back.

The first attempt at the second gap kept the serial invalid until the node had no degraded partition. A test with both other owners down refuted it: a pull
without a reachable source completes. The store now resets its serial to zero before it drops a copy, and writes a checkpoint before the next serial.

## Cost

A node that stops between a loss and its record in the catalog scrubs all its disks. That includes a second power loss soon after one that tore a pack's last
records. Recovery cannot tell those from synced records with flipped bits, because a pack does not record how far it was synced, so they still count as a loss.
