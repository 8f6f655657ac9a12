# A flipped bit on one voter made a volume read as zeros

Found by a model testing disk faults. A lower element count in a leaf page hid a volume's record on one voter. The others copied that database, and garbage collection deleted the blocks.

**Cause.** Pages have no checksum, bbolt's check accepts a lower count, and nothing compared the members.

**Fix.** `verifyPages` requires that the data of a page starts right after its elements and has no gaps, which fixes the count. A member serves only after other voters confirm a digest of its records. Listings of roots and backups need a majority.

A stored digest was rejected because older members would leave it stale, and etcd's hash because it blocks commits.

**Cost.** One comparison before a member serves, periodic scans, and a new peer request; none was measured. Members of older releases compute no digest. If all three starters differ and pass the page check, none serves.

**Reproduction.** The script needs one leaf page with all six later revisions of a volume's record. A page holds seven or eight records, so that depends on their sizes, and after the record gained `DetachCount`, most setups failed before the flip.
Its replacement also clones each volume, and hides every revision of a clone's record. A new clone has one revision, which no page boundary can divide. A read that keeps timing out counts as a failure.
Three looser targets let 0.2.0 pass: only the last revision of a volume, only the revision that adds a clone's usage, and the record of a volume that the script never reads.
The first test below flips every bit of every page's element count, and so needs no particular layout.

**Test.** `TestFlippedPageBitsAreDetectedOrHarmless`, `TestReplicaThatLacksARecordServesNoClientAndIsReplaced`.
