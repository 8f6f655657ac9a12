# One full node kept the pool unhealthy, and blocked repair

Found by a model that followed a lead from a single run.

**Symptom.** One of five disks was filled, 4 MiB were written, and another node restarted. The status then kept reporting that 38 of 64 partitions may have fewer than three copies. A scrub found nothing to repair.
After a node lost its disk or was destroyed, the blocks that the full node had refused kept two copies.

**Cause.** Spares keep the blocks that a full owner refuses. A restart may have cost a copy, and only a complete pull of every owner cleared that. The full owner could not complete its pull.
Repair copied only to owners, and a dead holder is delisted only with the consent of all three.

**Fix.** A full owner delegates each block that it lacks. It sends the entries to the other owners, then to the former holders and then to the spares, until three have confirmed a readable copy with at least the stamp.
Owners and spares first copy what they lack. That is the state after a put that the owner refused, which the same events degrade again. The partition then stays pending, is no longer degraded, and the owner releases former holders that are down.
A full owner answers a degraded offer in the same way, with `IsDelegated`, and the sender keeps its copies. Only a sender that sets `MayDelegate` gets that answer, because earlier releases drop after any success.
A holder of an earlier release does not know the method, so the partition stays degraded.

Nothing is delegated while an owner or spare is down and not replaced: each restart would leave a fourth copy until the owner has space.
The first version did not release former holders, so a dead node stayed listed and the pool unhealthy. Removing a full node from the table was rejected: it would move all its data to nodes that are probably nearly full too.

**Cost.** A new method and two optional fields. After each possible loss, up to four more lookups for each refused block and each holder that lists it. Spares use space for a full owner, as they would for a dead one.

**Test.** `TestPoolWithAFullOwnerBecomesHealthyAfterARestart`, `TestSparesReplaceLostCopiesOfBlocksThatAFullOwnerRefused`, `TestPoolStaysUnhealthyWhileNoHolderHasSpaceForTheThirdCopy`, `TestDelegationKeepsTheHighestStamp`.
