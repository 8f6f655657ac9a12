# A failed mount advised a rollback on a full pool

Found by a model testing the product. On a full pool, `NodeStageVolume` advised checking `fsType` or rolling the volume back, although freeing space suffices.

**Cause.** A mount writes to the device, and one message covered all its failures.

**Fix.** The message names a full pool first.

**Cost:** none.

**Test:** none, since only the text changed.
