# An open device resumed on older content after a catalog salvage

Found by a model testing block devices across a catalog restore. A voter was paused during 400 acknowledged writes, and the catalog was restored from its salvage.
The same descriptor then read zeros where it had written, and its next write was accepted.

**Cause.** A salvaged file keeps attachments. A device outlives its node, and resumes if its attachment ID is still in the catalog. The path of an NBD socket has that ID too.

**Fix.** A restore changes each attachment ID, equally on all voters. The old device fails, the old socket is gone, and a repeated attach returns new ones.
Ending the attachment would fence as well. Keeping it leaves the recovery of the log to the same writer as before, and another node still needs `--force`.

**Cost.** Devices also fail after the salvage of a current replica, because no replica shows that it is current. File systems must be mounted again, as after any other catalog restore.

**Test.** `TestClientCannotResumeOnASalvagedCatalog`. `TestSalvagedWriterResumesOnlyAfterThePeerHasAnswered` expected the old ID; it now expects the new one, and no export under the old one.
