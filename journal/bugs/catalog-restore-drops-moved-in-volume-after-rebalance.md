# Catalog restore drops moved in volume after rebalance

Found by a model testing the operator tools.

- **Symptom:** A restore dropped volumes that had arrived after the backup, if nodes had joined since.
- **Cause:** The restored placement table does not name the later nodes, and the merge took an absent root for a collected one.
- **Fix:** Absence counts only after every node that is not destroyed is up and has offered its copies. The status names what stays lost. Creating the volume regardless was rejected: a missing root stops garbage collection.
- **Cost:** With an absent block and a node down, the restore waits for that node or its removal.
- **Test:** `TestRestoreDecidesOnAnAbsentRootOnlyWithoutStrays`.
