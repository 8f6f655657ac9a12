# The cost of a bulk byte

The goals were 90% of the disk and 12 ms of CPU per MiB, from 345 MiB/s and 18.5 ms. [bulk-data.md](bulk-data.md) has coded log records and extents.

## Lone large writes

One writer at depth 1 on four cores of a busy machine, runs of 3 to 5 s:

| Nodes | Path | MiB/s | CPU ms per MiB | Disk bytes per byte |
| --- | --- | --- | --- | --- |
| 5 | Logged | 71, 88 | 30.1, 29.2 | 6.2 |
| 5 | Direct | 88, 106 | 19.8, 18.8 | 3.2 |
| 20 | Logged | 112, 115 | 28.5, 30.6 | 6.2 |
| 20 | Direct | 90, 87 | 30.6, 34.8 | 3.2 |

Such writes are now direct once a volume has written 4 MiB without a small one. A volume that also commits keeps the log, which is faster.

A message with its sync costs about 0.7 ms of CPU, mostly wake-ups. So a put of 1 MiB costs as much as the log at 20 nodes, and by extrapolation ten times as much at 400,
where a put needs over 20 MiB to break even. **At that size a lone write still reaches six disks.** It needs a placement that keeps consecutive blocks together,
or a coded log record. Neither was built. A window that grows with the cluster would let deep queues stay direct beside commits, but bursts of 75 MiB on the writer's link could not be measured here.

## Where the time goes

Shares of 20 ms per MiB at depth 8, five nodes on four cores:

| Work | % |
| --- | --- |
| Four SHA-256 passes | 18 |
| Copies: pack buffer, send queue, TLS | 14 |
| Allocation, page faults and collection | 11 |
| AES-GCM and CRC | 10 |
| Sockets | 10 |
| Wake-ups and `sysmon` | 9 |
| Writes and syncs | 7 |

Hashing, encryption, sockets, the disk and one copy per holder are half of it, so about 9 ms is the floor of this design.

## One holder hashes

If two holders compared a checksum instead, hashing would halve. A trial that merely verified a third of each message is the bound: 16.5 instead of 18.2 ms, at 360 instead of
356 MiB/s. The checksums would take back about a third of that. It is not adopted: 6% does not pay for a new wire format, nor for wrong content that two nodes store under a hash.

## Fewer messages

At depth 8, each MiB is its own put of five messages. Single runs:

| Variant | Four cores: MiB/s; CPU ms | 32 quiet cores |
| --- | --- | --- |
| As it is | 198, 200; 17.9, 17.9 | 325; 20.2 |
| Groups of up to 3 MiB | 217, 238; 15.5, 13.6 | 289; 18.4 |
| The same, with three in flight | | 284; 20.3 |
| One message in flight per peer, which joins the others | 220, 204; 15.1, 15.2 | |

Larger groups gain where cores are the limit, and lose 11% of the rate where latency is, probably because one goroutine hashes a group. Neither is adopted. The next trial is
large groups whose requests are hashed in parallel.
