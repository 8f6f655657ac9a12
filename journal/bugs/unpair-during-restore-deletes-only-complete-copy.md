# An unpair during a catalog restore deleted the only complete copy

Found by a model testing the fixes of catalog restores. Cluster b was hydrating a volume from a. Cluster a was restored to before the move, and unpaired b while that was down. When b returned, a third cluster forwarded its claim, and a removed its copy. Reads in b timed out.

**Cause.** A merge stores a departure to a former peer as completed, so no move retains its blocks. The choice of the owner took that record as proof that the destination has them or can pull them.

**Fix.** While the owner is hydrating, a copy with an adopted departure to an unpaired, destroyed or replaced peer remains as `NAME-MOVE_ID`.

**Cost:** that copy also remains if the hydration is of a later move. It has the state of the backup.

**Test:** `TestRestoreKeepsACopyWhoseHydratingOwnerIsUnpaired`.
