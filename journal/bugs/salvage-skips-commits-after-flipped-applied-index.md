# A salvage trusted the applied index

Found by a model testing operator tools. With one flipped bit in `consistent_index`, a salvage succeeded with 3 to 7 of 10 volumes.

**Cause.** That index and the deletion records of etcd have no checksum, and a salvage has no other voter to compare with.

**Fix.** The replay starts after the transaction that wrote the newest value in the database, which its nonce identifies. Replaying the whole log was rejected, because a few writes have no condition on their own key, and would shift all later revisions. An inspection requires that each deletion has a live key and its deletion marker, and that no compaction is beyond the last revision.

**Cost.** An inspection keeps a hash of each key.

**Test.** `TestSalvageDoesNotTrustTheAppliedIndex`, `TestSalvageRefusesADeletionOfAnotherKey`.
