# A removed node joined a restored catalog

Suspected by a model reading the fixes, and reproduced in a test. A node was removed while it was down, and a later backup was restored. The node's next start made it a member again.

**Cause.** After a restore, each node adds the members of its cached view that the catalog lacks, because they may have joined after the backup. That included itself.

**Fix.** A removal records the node's last process, and a view with that process adds nothing. Comparing the name or the data directory was rejected: the node may have joined again after the backup.

**Cost.** One small record per removed name. Earlier releases wrote none, and the view of a node that has been down since an earlier process of the removed one still adds it, as down.

**Open.** After a removal by 0.2.0 or earlier, the backup and the node's cached view have the same content as if the node had joined after the backup: that view has no revision to compare with the backup's.
The file's modification time was rejected. With a slow clock, it would keep out a node that has the only copies of blocks, whereas the unwanted member loses nothing and can be removed again.

**Test.** `TestRestoredCatalogOmitsANodeThatWasRemovedBeforeTheBackup`, `TestKnownIssueNodeThatAnEarlierReleaseRemovedJoinsARestoredCatalog`.
