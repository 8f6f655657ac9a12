# I/O errors, corruption and accepted loss

Its stop of the whole node after a failed catalog write is reversed by [a later fix](bugs/failed-catalog-write-ends-node.md).

## A failed write of the catalog stops the node

etcd reports a failed write by a panic on its own goroutines, with locks held. Stopping only the member would leak those goroutines and
their files. So the process exits, which the cluster tolerates, and its service manager restarts it. The new process copies the leader's
database, or serves its blocks without a member while that copy fails. A [full disk](voter-identity.md#full-disks) stops the member before a write fails.

One path did not exit. The handler that sends the database to a restarting voter commits it first, and `net/http` recovers panics. By
etcd's source, the transaction lock then stays held, so the leader would send heartbeats and apply nothing. That panic now ends the process.

## A log file does not

An unreadable file counts as one loss and is renamed, not deleted: the error may be transient, and it may hold a last copy. Errors that
say nothing about the data, such as `ENOMEM`, still stop the start. A full disk did so too, at the write of the boot history; the store
now deletes a file without entries to make room.

## Corruption counted for too long

A corrupt entry cannot be attributed at a start, so it counts against all earlier segments. Recovery still uses that member's other
records, and fails only at three such members, when the last acknowledged record can really be gone. But two faults outlived their
repair, so that three of them, months apart, and one power loss gave an error with no record missing:

- A flipped bit that a read found erased the boot history for the life of the process. It returns once the damaged segments are dropped.
- A truncated file of more than 1 MiB was recycled at its wrong size, and counted as corrupt at every start. It is deleted.

## Errors that pass

An audit after release 0.1.0 asked of each error path whether it destroys or disowns data. One event can cause the same errors on three machines,
such as a pause of a shared storage network.

| Path | Release 0.1.0 | Now |
| --- | --- | --- |
| Two `EIO` in a row on a copy | Its entry was deleted, and the get answered "absent". | The get fails, and the entry stays for 10 minutes of errors. |
| `EIO` during a compaction | The sector read as zeros, and the pack was removed. | The pack stays while the index references it. |
| `EIO` during a replay | The records were never indexed. | The range is replayed when it is readable. |
| `EIO` on one of several disks, or `EMFILE` at a sync | The disk was excluded until a restart, and its blocks were "absent". | They are unknown for 10 minutes, and the disk can return. |
| One `EIO` in the hash index | The index was deleted and rebuilt. | It is read in full, and rebuilt after 10 s of errors. |
| A failed removal of a pack | The file was forgotten until a restart. | The next compaction repeats it. |
| One `EIO` on a log file or `boots` at a start | All earlier segments counted as lost. | The read is repeated for 30 s. |
| A log file that became readable again | It was reused as `*.unreadable`, so its next error counted as no loss. | It gets its name back. |

Never giving up was rejected: a bad sector under the last copy would block reads, scrubs and the repair of its neighbors for good. A comparison of
summaries cannot see a copy that keeps its entry, so repair asks the store for the unreadable ones. `hashindex` itself needed no change.

## Accepting a loss

`volume salvage` keeps the longest prefix of whole requests that the remaining members have. A flag on `restore` was rejected, because
the CSI role may restore and must not be able to discard writes.

## Suspicions that were wrong

- A lease from a replaced segment outliving a takeover: the writer ignores grants after the switch, and the wait starts after the seals.
- A member that dropped an unused segment proving a false absence: it acknowledged nothing, and refuses appends from then on.
- A failed commit looking like corruption: the file is retired, so the torn group is its last.
