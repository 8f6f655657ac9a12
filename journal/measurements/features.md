# Performance of each feature

```sh
TMPDIR=/var/tmp benchmarks/features.sh                    # as root; 6 minutes per round
WORKLOADS=history ROUNDS=1 benchmarks/features.sh         # one part
```

Five nodes shared 32 AMD EPYC vCPUs and one virtio disk, with no other work in the guest. Cells are the median and range of three rounds.
The block device is a loop device on FUSE. Loads are closed-loop and last 2 s, with incompressible data on a 2 GiB volume, so they
compare features and are not steady-state limits.

## Reads

Each run starts with the packs and the hash index evicted from the page cache, so most reads at depth 1 make two disk reads.

| Measure | NBD socket | Block device |
| --- | --- | --- |
| Cold 4 KiB read, p50 µs | 354 (334 to 449) | 453 (362 to 553) |
| Cold 4 KiB read, p99 µs | 725 (725 to 1,140) | 1,090 (774 to 1,300) |
| Cold 16 KiB read, p50 µs | 537 (510 to 823) | 668 (569 to 856) |
| Cold 16 KiB read, p99 µs | 954 (905 to 2,700) | 1,270 (1,070 to 1,480) |
| Cold 4 KiB reads, depth 32, requests/s | 39,000 (28,100 to 39,800) | 34,100 (23,700 to 36,700) |
| Cold 128 KiB scan, depth 1, MiB/s | 394 (286 to 412) | 304 (267 to 376) |
| Cold 1 MiB scan, depth 8, MiB/s | 1,250 (903 to 1,320) | 1,040 (936 to 1,110) |
| Cold buffered scan, MiB/s |  | 764 (360 to 886) |

A scan at depth 1 is bound by the round trip to the node, which has already prefetched the data. The buffered scan is bound by this virtual
machine, whose host supplies new pages at as little as 300 MB/s. It is as fast as a direct scan when it reuses its pages.

## Writes

| Measure | NBD socket | Block device |
| --- | --- | --- |
| 512 B write, p50 µs | 514 (485 to 602) |  |
| 512 B write, p99 µs | 1,530 (1,430 to 2,280) |  |
| 4 KiB write, p50 µs | 545 (518 to 651) | 717 (684 to 750) |
| 4 KiB write, p99 µs | 1,140 (1,070 to 1,600) | 1,550 (1,450 to 3,360) |
| 16 KiB write, p50 µs | 659 (602 to 741) | 807 (676 to 848) |
| 16 KiB write, p99 µs | 1,660 (1,530 to 1,920) | 1,890 (1,700 to 6,260) |
| 1 MiB write, p50 µs | 6,650 (6,460 to 7,500) | 7,900 (6,190 to 10,200) |
| 1 MiB write, p99 µs | 10,300 (8,980 to 10,900) | 12,300 (10,700 to 26,600) |
| 512 B writes, depth 32, requests/s | 14,600 (12,600 to 15,000) |  |
| 4 KiB writes, depth 128, requests/s | 32,700 (32,600 to 34,100) | 26,700 (24,400 to 30,300) |
| 16 KiB writes, depth 32, requests/s | 7,860 (7,590 to 8,900) | 7,670 (7,490 to 8,230) |
| 1 MiB writes, depth 8, MiB/s | 324 (191 to 330) | 296 (269 to 332) |
| 1 MiB writes of stored data, depth 8, MiB/s | 388 (363 to 436) |  |

Writes below 4 KiB were not timed on the device. A write of stored data is deduplicated, after a read and a check of each copy.

## File systems

| Milliseconds | 1 GiB | 2 TiB |
| --- | --- | --- |
| Attach with a device | 166 (142 to 172) | 158 (129 to 161) |
| mkfs.ext4 | 16 (15 to 19) | 363 (342 to 394) |
| Mount, fstrim and unmount ext4 | 33 (31 to 44) | 4,340 (4,330 to 4,830) |
| mkfs.xfs | 54 (53 to 88) | 1,060 (988 to 1,090) |
| Discard of the whole volume | 3 (3 to 6) | 701 (644 to 778) |
| Detach with a device | 359 (284 to 370) | 343 (301 to 347) |

The discard follows 256 MiB of scattered writes. ext4's `fstrim` sends one discard per 128 MiB and waits for each, so 2 TiB take
16,384 round trips to the node. Ranges that are unallocated already need no commit while the volume has no write in flight.

## History

The small volume has 64 MiB and 2,048 random 4 KiB writes, and the large one 2 TiB and 524,288. Half of the writes follow the instant
that the commands use. Attach and the rows from history to restore start with an evicted page cache. Times include the start of each
`varve` command, which takes 45 (34 to 51) ms. The reads after the restore repeat the earlier offsets, which the heat map can
prefetch. [Time index](time-index.md) covers a billion writes.

| Milliseconds, unless noted | Small | Large |
| --- | --- | --- |
| Create | 59 (54 to 64) | 59 (53 to 69) |
| Detach after the writes | 164 (154 to 196) | 261 (229 to 317) |
| Attach elsewhere to first read | 109 (91 to 120) | 86 (80 to 103) |
| First 1,000 reads after that, p50 µs | 45 (37 to 49) | 449 (395 to 485) |
| First 1,000 reads after that, p99 µs | 171 (132 to 251) | 1,250 (1,240 to 1,350) |
| History | 121 (96 to 143) | 185 (175 to 196) |
| Diff | 86 (73 to 90) | 1,210 (1,110 to 1,380) |
| Map | 65 (53 to 77) | 75 (62 to 75) |
| Snapshot | 71 (61 to 75) | 68 (61 to 84) |
| View of the past to first read | 90 (80 to 115) | 87 (84 to 98) |
| Clone to first read | 152 (147 to 187) | 160 (155 to 200) |
| Restore to first read | 195 (190 to 228) | 207 (181 to 235) |
| First 1,000 reads after the restore, p50 µs | 48 (31 to 73) | 189 (161 to 191) |
| First 1,000 reads after the restore, p99 µs | 194 (132 to 206) | 1,160 (971 to 1,270) |
| Resize | 63 (59 to 85) | 64 (63 to 69) |
| Delete | 65 (64 to 109) | 78 (63 to 81) |

| 1,000 attached volumes of 100 GiB, each with 512 KiB written before the instant and 512 KiB after | Milliseconds |
| --- | --- |
| List | 111 (94 to 119) |
| Dry run of a restore, which also publishes their logs | 5,360 (4,500 to 5,760) |
| The restore after that | 4,390 (4,100 to 4,800) |

The goals are 1 s from a restore, clone or reschedule to the first read, and a minute for 1,000 restores.

## CSI

Each round takes the median of three calls, for a 100 GiB volume.

| Milliseconds | ext4 | xfs | Raw block |
| --- | --- | --- | --- |
| `CreateVolume` | 10 (9 to 12) | 9 (8 to 12) | 10 (7 to 11) |
| `CreateVolume`, clone | 32 (30 to 37) | 33 (23 to 34) | 26 (20 to 35) |
| `CreateVolume`, from a snapshot | 31 (23 to 33) | 30 (21 to 31) | 26 (19 to 31) |
| `NodeStageVolume`, first (with `mkfs`) | 358 (329 to 376) | 208 (191 to 237) | 94 (92 to 116) |
| `NodeStageVolume` | 132 (121 to 137) | 150 (138 to 151) | 101 (96 to 107) |
| `NodePublishVolume` | 12 (12 to 12) | 12 (10 to 12) | 11 (9 to 13) |
| `NodeGetVolumeStats` | 1 (1 to 1) | 1 (1 to 1) | 1 (1 to 1) |
| `ControllerExpandVolume` | not measured | 118 (109 to 120) | 117 (97 to 120) |
| `NodeExpandVolume` | not measured | 10 (9 to 11) | 1 (1 to 1) |
| `NodeUnpublishVolume` | 5 (4 to 5) | 5 (4 to 5) | 4 (3 to 4) |
| `NodeUnstageVolume` | 310 (301 to 325) | 303 (293 to 303) | 287 (267 to 300) |
| `CreateSnapshot` | 36 (30 to 40) | 35 (27 to 40) | 30 (25 to 40) |
| `DeleteSnapshot` | 12 (11 to 15) | 13 (10 to 14) | 11 (8 to 14) |
| `ListVolumes` | 4 (3 to 4) | 5 (4 to 5) | 4 (3 to 5) |
| `ListSnapshots` | 5 (5 to 6) | 6 (4 to 6) | 5 (3 to 6) |
| `DeleteVolume` | 22 (17 to 26) | 22 (15 to 25) | 19 (14 to 22) |

The cluster had at most 27 volumes. `CreateSnapshot`, the lists and an adoption read the record of every volume.

[Block devices](devices.md) has the figures of databases.
