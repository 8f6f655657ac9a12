# Healthy with lost blocks after recent disk images

Found by a model testing known suspicions. Three nodes started on images from their last seconds, and the status was healthy with lost blocks.

**Cause.** The serial rises only every 5 s, so such an image looks like the disk after a crash.

**Fix.** The serial file marks an open store, and a start on such a disk is recorded as a possible loss. Raising the serial before each put was rejected: puts would need the catalog. `TestRestartsJoinsAndRepairedLossesNeedNoWalk` now stops its stores cleanly, because crashes do start a walk.

**Cost.** Three crashes before a repair ends cost a walk of all roots before the pool is healthy. SERIAL uses its stamp field, which older releases ignore.

**Test.** `TestDiskImagesWithTheCurrentSerialCountAsLost`.
