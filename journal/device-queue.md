# The device's request path, queue settings and file systems

## Problem

Databases on a volume ran at 0.17 to 0.53 of a local disk, and a write to the device took 180 µs longer than one to the socket.

## One request path

The FUSE server waited in Go's poller, reported no request as serial, and had its own validation and reads, and no metrics. Package `blockio` now does all but the decoding and
encoding, for both servers. Five nodes shared 8 vCPUs and one disk; fio wrote 4 KiB for 2 or 3 s per run. The socket's own p50 varied from 444 to 667 µs, so the differences are coarse.

| Version | Device minus socket at depth 1, p50 in µs, three alternating runs |
| --- | --- |
| 0.1.0 | 289, 172, 230 |
| Just before the change | 188, -30, 285 |
| With it | 90, 90, -8 |
| Also with the log's event loop | 74, 123, 57 |

A scheduler trace on a busy machine shows what remains. The submitter wakes the loop driver's worker, which queues the FUSE request 15 µs after the issue. The reply raises a
soft interrupt, so `ksoftirqd` preempts the node's thread for 25 µs, and completes the request 10 to 15 µs after the reply. No setting removes either thread.

At depth 32, that preemption and the system call of each reply held up the event loop. Six runs each, in which the socket reached 14,900 to 22,000:

| Variant | Writes/s |
| --- | --- |
| Replies on the event loop | 13,200 to 15,600 |
| The same with `rq_affinity` 2, which completes a request on the submitter's core | 12,800 to 18,400; no difference at depth 1 either |
| **Replies of writes on a goroutine while four other requests are in flight** | 15,200 to 17,900 |
| Both | 15,100 to 18,600 |

## Queue settings

One machine hides what the kernel does at the latency of a network. So a loop device was served from memory with a delay of 3 ms per request. On its ext4, three fio jobs
ran together for 4 s, with 8 KiB each: a reader, a buffered random writer that syncs every 256 writes, and a log with `O_DSYNC`. Ranges of three alternating runs:

| Setting | Buffered writes/s | Log p50, ms | Log p99, ms | Read p50, ms | Read p99, ms |
| --- | --- | --- | --- | --- | --- |
| `wbt_lat_usec` 2,000, the default | 301 to 308 | 10.6 to 11.1 | 15 to 18 | 3.5 to 3.7 | 6.4 to 7.4 |
| **`wbt_lat_usec` 0** | 16,500 to 19,200 | 3.9 to 4.1 | 9.6 to 10.9 | 3.9 to 4.1 | 8.2 to 10.3 |
| The same with `mq-deadline`, the default of kernel NBD | 16,400 to 17,100 | 4.9 to 5.1 | 15 to 16 | 4.5 to 4.6 | 12 to 13 |

Writeback throttling halves the depth of buffered writes while no read is faster than 2 ms, down to one, and `fsync` is throttled too. An [earlier trial](block-devices.md#tuning)
had kept it, which was wrong: its reads were below the target. Both drivers now get no throttling and the scheduler `none`. For kernel NBD that is inferred from the loop device.

The loop driver sends one discard at a time and nothing else meanwhile, so I expected the mount option `discard` to stall commits. After the deletion of 500 scattered files, the longest
commit was 18 to 22 ms on ext4 (20 to 26 without the option), and 27 to 47 ms on XFS (16 to 27). The option stays. (Reversed for XFS by [the stall of 10,000 discards](bugs/xfs-discard-stalls-commits.md).)

A volatile write cache was not tried. It could overlap the steps of an `fsync`, but restores and reads are promised for every completed write.

## File systems

1,000 writes of 700 bytes, each followed by `fdatasync`, on the machine of the first table. Two runs.

| File system | Append: requests; KiB; p50 in ms | Overwrite: requests; KiB; p50 in ms |
| --- | --- | --- |
| ext4 | 3.0; 18.7; 2.2, 2.3 | 1.0; 5.7; 0.56, 0.65 |
| with `nodioread_nolock` | 3.0; 18.7; 2.2, 2.6 | 1.0; 5.7; 0.66, 0.63 |
| with `fast_commit` | 2.0; 8.9; 1.2, 1.6 | 1.0; 5.8; 0.62, 0.54 |
| with `data=journal,journal_async_commit` | 2.0; 23.4; 1.6, 1.7 | 2.0; 21.1; 1.5, 1.5 |
| with `data=writeback,journal_async_commit` | 2.0; 18.7; 1.4, 1.5 | 1.0; 5.7; 0.65, 0.68 |
| XFS with 4 KiB sectors | 2.2; 8.7; 1.3, 1.2 | 1.0; 5.7; 0.59, 0.60 |
| XFS with 512-byte sectors | 2.2; 5.7; 1.6, 1.4 | 1.0; 5.7; 0.68, 0.72 |

The KiB of an overwrite include 1.0 for the creation of the file. An append on ext4 waits in turn for the data, the journal blocks and the commit block, which explains Redis.
PostgreSQL and InnoDB overwrite their logs, and gain nothing from any row.

The CSI default stays plain ext4, and the manual recommends XFS for programs that append. `data=writeback` gives up the order of data and metadata. `fast_commit` has a
replay of its own, which every restore would exercise and which these tests do not cover. A default of XFS would not mount the copies of existing ext4 claims, and the parameters of a StorageClass cannot change.

## Ceph on the same device

`nbdfuse` under a loop device passed 940 writes/s at depth 32, of the 3,200 that Ceph's own client reached. `qemu-nbd` alone passed 2,500, so the benchmark serves its export with this project's device code.

## Result

On the one machine of 8 vCPUs, [no database is measurably faster](measurements/devices.md#databases) than on 0.1.0, and the p99 of Redis was worse in all three rounds, which [later runs](database-regressions.md) did not repeat.
The 150 µs that a raw write gained did not show. Throttling should matter only where reads take over 2 ms; databases were not measured on separate machines.
