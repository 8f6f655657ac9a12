# A voter with a hung disk was never replaced

Found by a model testing disk faults. Beside two spare nodes, the catalog stayed at four running voters.

**Cause.** The leader replaced only voters whose nodes were down, and heartbeats need no disk.

**Fix.** The leader records when each voter last was connected and had all commits or saved further entries. After 2 minutes without that, the voter counts as lost.

**Cost.** A voter whose copy of the catalog takes over 2 minutes is replaced too, if there is a spare node.

**Test.** `TestVoterThatCannotWriteIsReplacedWhileItsNodeIsUp`, `TestConnectedVoterThatSavesNoEntriesIsReplaced`.
