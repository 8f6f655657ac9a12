# Reads failed while three nodes ran without their extra disks

Three of five nodes restarted before their extra disks were mounted. A writer on another node got EIO for some reads, which wait if those nodes stay down.

**Cause.** A search returned `ErrNotFound` together with `ErrUnreadableDisk`. Six callers had to know that this was no proof, and the read path did not. Only the scrub knew that a delisted node can have the last copy.

**Fix.** `search.concludeAttempt` alone decides: present, absent (`ErrNotFound`, now always a proof) or unknown (`UnknownError`, which names the silent holders, those without a disk, and the unlisted nodes). While it is unknown, a get waits, or ends with `ErrProbablyAbsent` if its caller accepts that. `ErrUnreadableDisk`, `ConvertIncompleteSearch` and the callers' own rules are gone.

**Rejected.** A bounded wait for clients alone, as first planned, keeps both meanings of `ErrNotFound`, and fails a read that a later mount would serve.

**Cost.** A block that is really lost gives an I/O error only once no holder of its partition lacks a disk. The scrub, which must end, still counts such a block as lost.

**Tests.** `TestGetWaitsForDisksThatWereMissingAtTheStart` was the known-issue test. `TestAbsenceIsUnknownWhileADiskOrAnUnlistedNodeMayHaveTheBlock`.
