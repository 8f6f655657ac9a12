# What limits a cold scan

## Problem

Three runs of `benchmarks/peak --rows limits` had 812 to 976 MiB/s, against 1,018 to 1,060 for `947b04c`. The goal is 90% of the disk.

## There is no regression

Six alternating pairs on a quiet machine with 32 cores and one disk, each on a new cluster with 1 GiB:

| Build | MiB/s | CPU ms per MiB | Disk bytes per byte; reads per MiB |
| --- | --- | --- | --- |
| `947b04c` | 1,043; 1,097; 1,033; 891; 1,019; 1,038 | 6.0 to 6.8 | 1.28; 22 to 23 |
| Now | 1,069; 1,088; 1,111; 1,029; 1,097; 1,166 | 6.0 to 6.7 | 1.28; 22 to 23 |

That scan lasts one second, and its client verifies every block. Why the earlier three runs were slower is unknown; one of them had a busy host.

## The floor

fio reads that disk at 1,810 to 2,000 MiB/s, in requests of 64 KiB. At 1.28 bytes per byte, a scan can reach about 1,500. Cached blocks pass one NBD connection at 2,850 to 3,600.

## Options

fio read 2 GiB in requests of 1 MiB at depth 8. Three alternating runs on a quiet machine:

| Variant | MiB/s |
| --- | --- |
| **As it is** | 1,289; 1,312; 1,339 |
| A reply of over 32 blocks is copied, and verified by its own goroutine instead of the connection's | 1,416; 1,454; 1,394 |
| A readahead window of 24 MiB instead of 8 | 1,494; 1,500; 1,392 |
| Both | 1,603; 1,578; 1,603 |
| Both, and a direct put sorts each holder's records by their three owners | 1,808; 1,640; 1,784 |

The sorting reduces the disk bytes per byte to 1.01, but alone it gained nothing: 1,060, 1,166 and 1,124 MiB/s against 1,182, 1,158 and 1,161 on another machine.
So the guess that those bytes limit a scan was wrong. They do only once the reader keeps more in flight. With all three changes a scan reaches about 90% of the disk, which was measured on another machine.

A second series had 1,400 MiB alone, and then as much beside 500 commits a second of another volume. The host was busy from the second round on, and each p99 rests on 230 to 450 commits.

| Variant | Alone, MiB/s | Commit p90 beside it, ms | Commit p99 |
| --- | --- | --- | --- |
| **As it is** | 1,156; 1,338; 997 | 5.9; 6.2; 8.7 | 9.2; 10.7; 15.7 |
| Verification by its own goroutine | 1,427; 1,337; 1,247 | 6.9; 7.4; 10.3 | 9.5; 10.3; 12.3 |
| That, and a window of 16 MiB where the cache keeps it | 1,194; 1,040; 985 | 6.9; 8.2; 8.2 | 11.6; 15.1; 14.1 |

## Choice

None is adopted. The goroutine gains about a tenth, and raised the commits' p90 by a fifth in each round. The larger window did not repeat its gain, for an unknown reason: it had another size, and ran last in each round.
The sorting needs the other two, and separates the neighboring blocks of a database page, which was not timed.

**A scan at full speed already takes the commits' p99 to about 10 ms**, because reads never wait for the scheduler. Readahead would have to yield to commits before it may keep more in flight.
