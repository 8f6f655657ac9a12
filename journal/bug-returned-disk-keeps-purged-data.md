# A disk that returned after an erasure kept the purged data

Found by a model testing the core with older disk images. A volume was purged and erased. Then a node that had been declared destroyed started again, or a node started on an image from before the purge.
Its log file had the volume's blocks, and `cluster gc` neither erased them nor warned.

**Cause.** The first collection had completed the erasure request, and only a request makes a collection erase.

**Fix.** The registration of a destroyed node stores a request in its transaction. So does a node that finds its disks outdated, before the pool can be healthy.
An image that is not recognized as older stores none, and neither does a drained node that joins again with its directory.

**Cost.** The next `cluster gc` after such a start erases, even if nothing was purged.

**Test.** `TestDestroyedNodeRequestsAnErasureWhenItRegistersAgain`, `TestOlderDiskRequestsAnErasure`.
