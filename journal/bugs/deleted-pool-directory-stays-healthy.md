# Deleted pool directory stays healthy

Found by a model testing public reports. The pool directory of an idle node was deleted, and the status stayed healthy.

**Cause.** Open descriptors kept the packs readable, and only a scrub checked their names.

**Fix.** The periodic disk check looks for every pack, and starts a recovery if one is gone. The first attempt missed a pack that was newer than the checkpoint, so that recovery now always counts as a loss.

**Cost.** One stat per pack every 5 s.

**Test.** `TestIdleStoreReportsTheLossOfADisk`.
