# Removal stops node with attached volume

Found by a model testing membership. An attach and a removal of its node both succeeded, and the writer ended with the node.

**Cause.** Each command checked the other's state outside its transaction.

**Fix.** The transaction of an attach requires an active node record. A removal lists the attachments again after it has set the state, and undoes that if there is one.

**Cost.** One more catalog read per attach.

**Test.** `TestDrainIsUndoneAfterAConcurrentAttach`, `TestAttachIsRefusedByADrainThatNoViewShowsYet`.
