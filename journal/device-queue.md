# The device's request path, queue settings and file systems

## Problem

Databases on a volume ran at 0.17 to 0.53 of a local disk, and a write to the device took 180 µs longer than one to the socket.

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
commit was 18 to 22 ms on ext4 (20 to 26 without the option), and 27 to 47 ms on XFS (16 to 27). The option stays.
