# Deleting small files on XFS stalled commits, and ext4 kept deleted data

With the mount option `discard`, deleting 10,000 scattered files stalled an XFS claim's commits for 20 to 37 s on a real disk. Separately, ext4 drops its
queued discards at an unmount, and nothing trimmed later.

## Cause

The first guess was a slow path for discards in the node. It was wrong. Serial requests to a loop device, 30,000 each, on tmpfs and a loaded machine:

| Request | Mean, µs |
| --- | --- |
| Write of 4 KiB | 236 |
| Discard of written data | 212 |
| The same discard again | 249 |

A discard costs one durable commit, like a write. But the loop driver passes each to a synchronous `fallocate`, so they never overlap, and XFS submits all discards of a checkpoint
from the completion of its log write. The stall is therefore the number of extents times the commit latency: with 30,000 extents, 4.2 s for 30,158 discards here.

## Options

| Option | Result |
| --- | --- |
| Merge or pipeline in the FUSE server | Impossible: it sees the next discard only after its reply to the previous one |
| Reply before the discard is durable | Not built. It is the only way to pipeline, but the loop driver sends write-zeroes as the same `PUNCH_HOLE`, and file systems rely on those. A crash would lose an acknowledged change. |
| The same with a volatile write cache, so that flushes order them | Not built. Every `fsync` would pay for a flush through the loop driver's worker. |
| A periodic plain `FITRIM` | Not built. XFS submits its discards without waiting, so each commit would queue behind 128 of them. |
| **The driver omits `discard` for XFS, and trims in batches** | Chosen. It also covers existing StorageClasses, and what ext4 has dropped. |

`FS_IOC_GETFSMAP` lists the free extents, and each `FITRIM` covers four. The driver waits until the device's statistics show them, and then pauses for as long.
The first version waited for the length that `FITRIM` returns. XFS returns the length of the range, not of the discards, so each batch ran into its timeout.

30,000 of 60,000 files deleted beside a writer that syncs every 5 ms. One run each, on tmpfs and a loaded machine, so only the orders of magnitude count:

| Version | Longest commit | Commit p99 until the last discard | Time until the last discard |
| --- | --- | --- | --- |
| Mount option | 4,171 ms | 4,171 ms | 5.2 s |
| Driver | 40 ms (50 ms before the deletion) | 2.1 ms while trimming (1.6 ms before) | 34 s, in the background |

The target of 30,000 discards in 3 s is missed: on a loop device they take 30,000 commit latencies. XFS that is mounted by hand with `discard` still stalls there.

## The floor of a loop device

Two throwaway servers measured what an early reply would gain, on a quiet machine with a real disk. One run each. XFS deleted 10,000 of 20,000 files beside the same writer.

| Server | p50 of a discard, µs | 30,000, extrapolated | Longest commit on XFS |
| --- | --- | --- | --- |
| As built | 569 | 18 s | |
| Replies, and then commits | 216 | 7.2 s | 266 ms |
| Replies, and does nothing (with a faster event loop) | 93 | 3.0 s | 74 ms |
| As built, through the NBD socket at depth 32 | | 1.2 s | |

So the goals of 3 s and 100 ms equal the cost of the loop driver and FUSE alone, and no server that commits first can reach them. One that replies first must tell a discard from write-zeroes:

| Option | Why not |
| --- | --- |
| Refuse `ZERO_RANGE` once, after which the loop driver should send no write-zeroes (not tried) | Zeroing then writes every byte, which slows the import of a sparse image. A fenced writer would also acknowledge discards. |
| Switch the queue to write-back during a burst of discards | Device mapper copies the cache mode only when it loads a table, so LVM and dm-crypt would send no flush. |
| Refuse discards during a burst | Their space would never return, and XFS reports no error. |

Kernel NBD passes discards on concurrently, like the socket. It cannot be timed in the emulated guest.

**Tests.** `TestDriverTrimsXFSInsteadOfTheLog` and `TestDriverTrimsWhatAnEarlierMountHasLeft`.
