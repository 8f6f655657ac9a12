# Healthy with two copies after node remove

Found by a model testing membership. A draining node restarted on an empty disk. Its removal succeeded at once, and the status was healthy with two copies.

**Cause.** The empty former holder sent no degraded offer and released itself, and the new owner could apply the delisting before it saw the restart.

**Fix.** As in healthy-with-two-copies-after-smaller-disk.md. A former holder also stays listed until its loss is resolved. Degrading every pending partition at a delisting was rejected: ordinary rebalancing would be unhealthy.

**Cost.** Such a removal lasts until the repair ends.

**Test.** `TestNewOwnerIsDegradedByALossOfThePreviousOwner`.
