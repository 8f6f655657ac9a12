# A restore staged the backup of another cluster

Suspected by a model reading the code. `cluster restore` displaced the replica and replaced the state file, and only the next start compared the catalog IDs.

**Cause.** The command did not read the identity of the data directory.

**Fix.** It refuses before any change if that identity names another catalog. An empty directory accepts any backup.

**Cost.** None.

**Test.** `TestRestoreRefusesTheBackupOfAnotherCluster`.
