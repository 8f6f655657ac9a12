# A disk that returned after an erasure kept the purged data

Found by a model testing the core with older disk images. A volume was purged and erased. Then a node that had been declared destroyed started again, or a node started on an image from before the purge.
Its log file had the volume's blocks, and `cluster gc` neither erased them nor warned.

**Cause.** The first collection had completed the erasure request, and only a request makes a collection erase.

**Fix.** The registration of a destroyed node stores a request in its transaction. So does a node that finds its disks outdated, before the pool can be healthy.

That first fix missed two cases, which both left the blocks in a log file of a six-node cluster:

- A drained node joined again with its directory. Now a registration without a record also stores a request, if the directory already belongs to the catalog.
- An image of a running, idle node still had the current serial. Now a node raises its serial in the catalog before it reports an erasure as done.
  To request an erasure after every crash would be simpler, but would rewrite packs and clear the caches of all nodes far more often.
  An erasure by an earlier release has raised no serial, but the start of the upgraded node does.

**Cost.** The next `cluster gc` after such a start erases, even if nothing was purged. Each erasure writes the serial of each node to its disks and to the catalog.

**Test.** `TestDestroyedNodeRequestsAnErasureWhenItRegistersAgain`, `TestOlderDiskRequestsAnErasure`,
`TestDrainedNodeRequestsAnErasureWhenItJoinsAgain`, `TestImageOfAnIdleNodeFromBeforeAnErasureRequestsAnother`,
`TestInvalidationOfDiskImagesFailsUntilTheSerialIsRecorded`.
