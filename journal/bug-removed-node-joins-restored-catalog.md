# A removed node joined a restored catalog

Suspected by a model reading the fixes, and reproduced in a test. A node was removed while it was down, and a later backup was restored. The node's next start made it a member again.

**Cause.** After a restore, each node adds the members of its cached view that the catalog lacks, because they may have joined after the backup. That included itself.

**Fix.** A removal records the node's last process, and a view with that process adds nothing. Comparing the name or the data directory was rejected: the node may have joined again after the backup.

**Cost.** One small record per removed name. Earlier releases wrote none, and the view of a node that has been down since an earlier process of the removed one still adds it, as down.

**Test.** `TestRestoredCatalogOmitsANodeThatWasRemovedBeforeTheBackup`.
