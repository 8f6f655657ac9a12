# Block device performance

[Features](features.md) describes the machine, and compares the device with the NBD socket. The device is a loop device on FUSE.
Kernel NBD has run only under software emulation and has no figures.

## Databases

```sh
go run ./benchmarks/databases --dir /var/tmp --filesystem ext4 --scenarios latency,rate --duration 8s --data-mib 128 --rate-factor 0.5 old=BINARY new=BINARY
```

[The method](../../docs/benchmarking.md#databases), on one VM with 8 vCPUs and one disk for five nodes, the database and its clients. Medians and ranges of three alternating runs of only 8 s.
Ceph 16.2 had five OSDs on the same VM, and ran before the others, through `qemu-nbd`, which cost it 8 to 21% in raw writes.

| Commits/s | One local copy | 0.1.0 | This version | Ceph |
| --- | --- | --- | --- | --- |
| PostgreSQL | 4,310 (3,620 to 4,550) | 2,370 (2,130 to 3,670) | 2,500 (2,150 to 3,270) | 635 (551 to 702) |
| MariaDB | 924 (897 to 1,020) | 378 (333 to 388) | 386 (384 to 437) | 72 (70 to 87) |
| etcd | 3,450 (2,890 to 3,750) | 2,320 (1,970 to 2,550) | 2,250 (2,090 to 2,510) | 521 (365 to 591) |
| Redis | 12,500 (10,700 to 19,100) | 5,450 (5,130 to 9,450) | 5,420 (4,870 to 11,300) | 1,090 (890 to 1,320) |

| p99 in ms | One local copy | 0.1.0 | This version | Ceph, at or above its capacity |
| --- | --- | --- | --- | --- |
| PostgreSQL at 500/s | 3.1 (2.2 to 3.8) | 5.3 (5.2 to 6.5) | 5.5 (5.5 to 6.7) | 406 (102 to 807) |
| MariaDB at 100/s | 17 (16 to 21) | 59 (56 to 80) | 63 (59 to 72) | 8,160 (2,290 to 10,900) |
| etcd at 350/s | 4.6 (4.5 to 5.0) | 7.3 (7.3 to 7.6) | 6.8 (6.6 to 7.7) | 51 (37 to 651) |
| Redis at 1,000/s | 3.2 (2.2 to 3.8) | 5.1 (3.5 to 6.9) | 7.3 (3.8 to 8.9) | 123 (27 to 1,910) |

On XFS, with `--duration 4s --data-mib 64`, on the same VM at a time of less variance. Ranges of three alternating runs; [some figures are worse](../database-regressions.md#open) than those of 0.1.0.

| | PostgreSQL: 0.1.0 | This version | MariaDB: 0.1.0 | This version |
| --- | --- | --- | --- | --- |
| Commits/s | 5,230 to 5,350 | 5,310 to 5,420 | 780 to 807 | 716 to 734 |
| p99 at that rate, ms | 2.9 to 3.0 | 3.0 to 3.1 | 41 to 42 | 47 to 48 |
| Start on another node, until the first commit, ms | 199 to 233 | 186 to 234 | 250 to 267 | 241 to 260 |
| Commits/s after that start | 2,430 to 2,440 | 2,210 to 2,340 | 777 to 815 | 714 to 742 |
| Cold table scan, ms | 152 to 157 | 184 to 228 | 173 to 183 | 174 to 187 |
| Longest commit while two nodes are killed, ms | 10 to 11 | 11 to 15 | 31 to 41 | 36 to 45 |

In four further runs at that time, Redis on ext4 had a p99 of 2.6 to 2.9 ms at 1,000/s, against 2.8 on 0.1.0.

## Stalls

The longest write plus read under a mounted ext4, including the time to start the node. `go test -v ./test/devices`
prints these. They are from two runs (the partitions from one) with node data on tmpfs, on a heavily loaded machine.

| Event | Stall |
| --- | --- |
| Node killed and started, also with an empty data directory | 1.0–1.7 s |
| Node stopped and started from another binary | 0.6–0.7 s |
| Holder killed | 0.12 s |
| Partition of 10, 30 and 120 s | 10.7, 30.8 and 121.5 s |

The holder has 8 MiB of private memory.
