# A real bad sector in a log file kept a node from starting

**Symptom.** With ENODATA instead of EIO, a scrub failed under a healthy status, and the node exited at its next start.

**Cause.** Buffered reads turn every failed block request into EIO, and all fault injectors here did the same. Direct I/O passes on the
status of `blk_errors` in `block/blk-core.c`: ENODATA for a medium error, EILSEQ for a protection error. Three places each had their own list with EIO.

**Fix.** `fileio.IsMediaError` is the only list, and has every status of that table that means a failed device or path. The statuses that also
mean a lack of memory or space, or a wrong argument, stay out: they must not make a file count as damaged.
