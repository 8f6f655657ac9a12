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
