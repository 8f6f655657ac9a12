# Adding and removing a disk of a running node

**Problem.** A disk changed only with a restart, and a removed one took its copies along, so blocks had two until repair ended.

| Option | Verdict |
| --- | --- |
| Drop the disk's copies after other nodes have made a fourth | It needs a placement per disk, and sends terabytes twice. |
| Change the disk list of a running engine | The space limits, the appenders and the overflow of the index all assume a constant list. |
| Compact the disk's packs onto the others, then reopen the store with the new list | Chosen. Compaction already keeps a copy readable until its successor is durable, and a reopening is the recovery that every start runs. |

The store is unavailable while it reopens, which reads the filters of the index and no pack. The log and the attachments continue.

The order matters twice. An added disk is listed and labeled before the first checkpoint counts it, or a crash would report its loss. A drained disk leaves the checkpoint's count before it leaves the list, for the same reason.

A node without room on its other disks refuses, instead of first handing partitions to other nodes. So does one whose hash index is on that disk, which happens only after a failure of the data disk.

## A crash at each step

A process test, which kills the node at four moments, once found `add-disk` refusing its own `identity.copy.tmp`. A test now copies the disk before every change that
`add-disk`, `remove-disk` or a first start makes, and repeats the command on each copy, after a kill and after a power loss. It found two more defects:

| Crash | Effect | Change |
| --- | --- | --- |
| While an identity file is written | The repeated `add-disk` refused the directory. | The check and the cleanup share one list of names, which has the temporary ones. |
| After the removed disk has left the list | The repeated `remove-disk` succeeded but left the identity, so no other node took the disk. | It deletes an identity of its own node. Deleting that before the delisting would let another node take a disk that this one still opens. |
| Between the two copies of the list | The second stayed outdated, so damage to the first would have dropped an added disk. | A start rewrites copies that differ. |
