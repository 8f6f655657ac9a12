# Ending views and erasing purged data

## Problem

In release 0.1.0, data outlived its volume in five ways:

- A move removed the volume record but not its views. They served on, their pins kept every block, and `detach --views` could no longer name them.
- `block get` answered from the node's read cache after the block was collected.
- A recycled log file got a new salt and kept its old bytes, in plain form if the data was incompressible.
- `cluster gc` rewrote the last eighth of the garbage only while the node was idle.
- The GC hold of any volume with direct writes kept all recent garbage for one more cycle.

## Views

| Option | Verdict |
| --- | --- |
| Refuse a move or delete while views exist | A view on a dead node would block both. |
| End them when the volume record is removed | Three call sites, and a deleted volume would stay readable for its retention. |
| End them in the fence, as the writer ends | Chosen. An aborted warm-up keeps them, because it fences nothing. |

The transaction that creates a view checks the volume record, so no view starts after the fence. The maintenance scan and `cluster gc` remove what an
interrupted command or an older release has left. A node used to open views under the lock that their removal needs, so one unreachable index
page blocked every removal, and a failed export was never repeated. Each resumption is now a task of its own.

## Erasure

| Option | Verdict |
| --- | --- |
| Zero each log file when it is recycled | Doubles the log's writes at all times, and misses the active file. Not built. |
| Delete and recreate the log files | The same writes, and the old blocks stay on the device. Not built. |
| Encrypt each use of a file with a key in its header | A new format, and CPU time in every commit. Not built. |
| Erase in every `cluster gc` | Every manual cycle would rewrite most packs of a busy cluster. |
| Erase in `cluster gc` while the catalog has a request | Chosen. A cluster that removes no volume pays nothing. |

A request must outlive the first cycle, because a backup may be released later and a node may be down. It is deleted once a cycle has seen no root without
a volume, no hold below its generation, and a confirmation from every node. A new salt precedes the zeros: otherwise a crash would leave a gap
between valid entries, which a start reports as corruption.

The zeros go out in writes of 64 KiB. Beside commits, each is followed by a sleep of 15 times its duration, at most 10 ms. Under 1,000 writes/s on one shared
disk, `cluster gc` took 1.5, 4.1 and 1.7 s without an erasure, and 16.9, 12.6 and 15.6 s with one. The machine's load average was 126 to 224, so the effect on
commit latency was not measured.

## Overwriting instead of rewriting

An erasure rewrote every pack with garbage. So did `cluster gc` on an idle node: at 3 million copies per node it relocated 13.9 million of 15.2 million.

| Option | Verdict |
| --- | --- |
| Tombstone records in place of the dead ones | Not needed. A zeroed payload under its old header is a record with a wrong checksum, which every release skips, and no header can be torn. |
| Zero the payloads at every sweep | One more byte written per byte stored, also where nobody purges. |
| Punch holes | Compressed records share their sectors, and the kernel writes those too. |
| Wipe only the purged volume's blocks | Its expired history is already garbage, and no root names it. |
| A durable list of dead extents | It would save the read of the packs, but needs a new format and a scan as its fallback. Not built. |
| Scan the packs with new garbage, checkpoint, then zero what the index does not reference | Chosen. Each dead byte is written once. |

The checkpoint follows the scan, and does not precede it: a block that is dropped in between would otherwise return after a crash, as an entry that references zeros.

The first version looked up every scanned record. The first erasure at 3 million copies per node then took 66 s and read 79 GB, because replaced index pages leave some garbage in
every pack. One index scan per 16 million copies now finds the live records. Above 1.6 billion copies the lookups are cheaper, so a full node gains little.

So an erasure writes what has died since the last one, which can be far more than the purged volume, and reads the packs that contain it. After a restart it reads all packs with garbage once.
[The cost of collections](collection-cost.md) has the figures.
