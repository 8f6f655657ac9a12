# Catalog restore accepts instant without writes of unlisted nodes

Found by a model testing known suspicions.

- **Symptom:** After a restore, clones lacked writes of cut-off nodes that had joined after the backup, and those nodes exited as removed.
- **Cause:** The restored catalog did not list them, so the lost range closed.
- **Fix:** Once per restore, each node adds the nodes of its last view as down, itself included. A node that no surviving disk knows stays unlisted until it reaches the catalog.
- **Cost:** A stale view can list a removed node again, which `node remove --destroyed` ends.
- **Test:** `TestRestoredCatalogListsANodeThatJoinedAfterTheBackup`.
