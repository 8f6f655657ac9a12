# A later catalog restore repeated a reopened move

Found by a model testing the operator's tools. Both ends of a hydration were restored, and the volume was later purged. The restore of a newer backup brought it back, or stopped GC if its blocks were collected.

**Cause.** The nodes' report of the move stays in the catalog, and so in later backups. The first merge had stored the import under another ID, so the second took it for lost.

**Fix.** A report names its restore, and the transaction that confirms a restore stores its time. A later restore ignores the reports up to that time. They are not deleted, because a node that starts late can restart the same merge.

**Cost:** one catalog record.

**Test:** `TestLaterRestoreDoesNotRepeatAReopenedMove`.
