# `cluster salvage` failed on a full disk, and called the replica invalid

Reported by a model, and reproduced in a test. The error could lead an operator to restore an older backup instead.

**Cause.** The command applied the log to a copy of the database beside the replica, and gave every error the same prefix.

**Fix.** The copy is an anonymous file in memory, because `$TMPDIR` may be on the same disk. Only damage and missing files are reported as an invalid replica.

**Cost.** Memory of the size of the database file while `cluster salvage` or `cluster restore` runs. The node is stopped then.

**Test.** `TestSalvageWritesNothingToTheVotersDisk`, `TestSalvageDoesNotCallAnInaccessibleReplicaInvalid`.
