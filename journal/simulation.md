# Whole clusters in virtual time

## Problem

Thousands of faults in the process campaigns missed that one process could count as two copies. They take about a second each, and
they changed only whether a node runs, never who it is. Finding that kind of bug needs operator mistakes, and many more faults.

## Decisions

| Question | Tried or considered | Choice |
| --- | --- | --- |
| What runs | An assembly of the storage packages alone is about four times cheaper per fault, but the bug was in how `node` dials. | The real `node.Run`, gRPC, NBD and `varve verify`, behind `node.Environment` |
| Catalog | etcd needs real files and threads. | The in-memory store, with a quorum rule on the simulated network, lost replies and late commits |
| Disk | A sync of `vfs.MemFS` copies the whole file, and it cannot fill up. | `simdisk`, with shared immutable pages |
| Crash | Goroutines cannot be killed. | The process loses its sockets, and the machine continues on a copy of the disk. |
| Crash timing | A wait for a mutex stops virtual time, so most syncs take none, and a timer never falls between a write and its sync. | Crashes can count disk operations. |
| Isolation | In one process, a panic or deadlock ends all seeds, and a node leaves a goroutine to its process's exit. | A process per seed, with one thread |
| Audit log | Its rotation library takes no `vfs.FS`. | No audit files in the simulation |

Only one mutex was held during a catalog call, that of the GC hold. It is now a semaphore.

## Speed

The goal was 0.14 s of CPU per fault. The first version took 0.33 to 0.42 s on a loaded machine, of which TLS handshakes were 27 to 35%: a restart
reconnects a node to every other. Without TLS on most data connections, without ML-KEM and with fewer heap collections it takes 0.23 s on an idle machine, and 0.29 s with the longer gaps below.
These changes were not timed separately. No other function exceeded 4% of the profile, so more would have to come from a lighter workload.

## What makes it find bugs

- With all kinds of fault mixed evenly, 100 faults exposed only 6 of 37 seeded defects. With one or two fitting kinds, 18 were found, most within
  60 faults. Half of the clusters therefore draw from six kinds only.
- A missing sync of the log survived repeated power losses of all nodes: the next one came before the nodes had started, so nothing was ever written.
  Some gaps between faults are now longer than a start.
- Lost data usually shows first as a cluster that stays unhealthy. A timeout is no proof, so the simulation then scrubs and checks the records.
- Not found within 180 fitting faults: the lease of serial reads, the pin check, and removing a pack before the checkpoint.
  An abort without a refusal was found once in over 80 seeds, too rarely for a test.

## Bugs found

| Bug | Seeds |
| --- | --- |
| A gateway joined a failed fetch recursively until its stack overflowed. | 7 of 60 |
| A fence failed a write that waited for space. The next request of its connection was admitted before the queue was closed, which left a gap. | 1 of 512. With mostly full disks, 2 of about 300 before the fix and 0 of 320 after. |
| A repeated attach exported the old size after a resize that had missed the writer. | 2 of 470 |
| A node limited to cluster version 1 waited for confirmations that owners withhold from such nodes. | 5 of 450 |
| A stopping node waited for a gateway handler that only a later cleanup ended. | 3 of 1,400 |
| At a cold start with two voters paused, the voter with the wrong clock preferred its own, and all others adopted its time. | 1 of 840 |
| Two attempts of one request started two moves. The aborted one hid the import from a repeated command. | 1 of 1,200 |
| After the restore of a backup from cluster version 1, a move named a collected root. | 2 of 240 restore seeds |
| A volume was in neither cluster after restores. Once, a backup of version 1 overlapped its cut-over. Once, two holders of its root were still starting, and the root counted as collected. Both causes are inferred from the logs. | 2 of 410 restore seeds |

## Wrong expectations of the simulation

- A clone that takes a node's name fences its writers, so their I/O errors were at first exempt. That was wrong: no operator had ended
  the attachment, and the exemption also covered clones that took nothing. A stopped writer now closes its connections instead.
- A catalog restore can return a drained node's record.
- A scrub read no log files. Bits flipped there stayed unnoticed through a healthy status and a clean scrub, and a later restart made the node the third
  with a lost log (2 of 2,000 seeds). The recovery reported the loss. That was a fault of the product after all: a scrub now reads the log files, and rewrites the corrupt ones as an erasure does.

## Runs with long log tails

Two runs of new seeds with `-faults 80` found nothing: 1,260 seeds with 109,024 faults on `f25aa4b`, and 1,200 with 103,864 on `3feb4c6`.
Each took about 15 minutes on 48 cores. Reviews of the same code did find faults, so a clean run does not replace them.
