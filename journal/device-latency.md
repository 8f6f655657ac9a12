# The device's latency over the socket

## Problem

A write through the loop device took 54 to 106 µs longer than one through the NBD socket. The goal is 50, and an empty FUSE server takes 30.

## Method

Five nodes ran on a quiet virtual machine with 32 cores and one disk. Throwaway switches changed every 100 ms within one run of 20 s, and one thread alternated
between 60 writes of 4 KiB to a socket and 60 to a device. Each cell is the p50 of about 2,700 writes, in µs.

| Variant | Socket | Device | Difference |
| --- | --- | --- | --- |
| Before | 475 | 529 | 54 |
| **The request buffer is not touched before each read** | 477 | 517 | 40 |
| Also `rq_affinity` 2 | 468 | 510 | 42 |
| Instead, a lone write is dispatched before the read that finds the queue empty | 465 | 521 | 56 |

## Locked buffers

[A page fault during SIGKILL fails a request](bugs/node-crash-fails-loop-device-write.md), so the server touched all 257 pages of its buffer before each read of `/dev/fuse`, and a lone write needs two reads.
A microbenchmark had shown 2.3 µs. In the node it is about 6, probably because the pages have left the TLB by then.

`mlock` had been rejected because NUMA balancing still unmaps locked pages. An explicit memory policy exempts them, and `MADV_DONTFORK` keeps them writable. What remains is a migration during
the system call, as before. Four such buffers serve all devices. Without one, or without the right to lock memory, the server touches a pooled buffer.

## Reads

With fio, in turns of 100 ms. Each column adds to the one before it.

| Per second | Before | Locked buffers | `rq_affinity` 2 |
| --- | --- | --- | --- |
| Cached reads of 4 KiB at depth 1 | 5,700 | 5,900 | 6,940 |
| At depth 32 | 41,900 | 43,700 | 53,000 |
| Cold ones at depth 32 | 34,600 | 39,200 | 37,300 |
| Requests of a cold scan | 837 | 899 | 942 |
| Writes of 8 KiB at depth 32 | 13,300 | 13,600 | 13,100 |
| Commits of Redis | 7,400 | 7,380 | 7,710 |
| Commits of PostgreSQL | 3,080 | 3,270 | 3,080 |

`rq_affinity` 2 moves the completion from `ksoftirqd` on the event loop's core to the submitter's. [An earlier trial](device-queue.md#one-request-path) had only writes, which gain nothing. It is adopted for the reads.
Replying to reads at once, instead of in a deferred task, changed nothing.
