# One full node keeps the pool unhealthy after another node's restart

Found by a model that followed a lead from a single run. **Open.**

**Symptom.** One of five disks was filled, 4 MiB were written, and another node restarted. The status then kept reporting that 38 of 64 partitions may have fewer than three copies. A scrub found nothing to repair. Without the writes, the cluster became healthy.

**Cause.** Spares keep the blocks that a full owner refuses. A restart may have cost a copy, and only a complete pull of every owner clears that. The full owner cannot complete its pull.
For the same reason, a copy that such a spare really loses is not replaced by repair until the owner has space.

**Examined, and not built.** The full owner could count the other holders' copies of each block that it lacks. A restarted spare also reports its possible loss again with every refused offer, so offers would need a reply that accepts
the loss and refuses the blocks. An error in either would give a false `healthy`, which is worse than this false alarm. Removing a full node from the table would move all its data to nodes that are probably nearly full too.

**Test.** `TestKnownIssueFullOwnerKeepsThePoolUnhealthyAfterARestart`, which also shows the recovery once the node has space.
