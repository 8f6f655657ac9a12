# A flipped member key spread from the leader to all voters

Found by a model testing operator tools. A rolling restart copied the damaged database of the leader to every voter, and all five processes then exited.

**Cause.** No inspection read the keys of the member records.

**Fix.** [The check of those records](flipped-member-record-blocks-cold-start.md) refuses the copy, and makes the leader replace its replica.

**Cost.** None.

**Test.** `TestColdStartIgnoresADamagedMemberRecord` makes a key and its record differ.
