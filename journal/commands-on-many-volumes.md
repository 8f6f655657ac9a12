# Commands on many volumes run more of them at once

## Problem

A promotion of 4,000 volumes took 69 to 84 s, and a group restore 88 s to the first read. The goals are 30 and 20 s.
The suspect was that each volume has its own transactions.

## Counts

`benchmarks/moves -promote killed -volumes 1500 -size 4MiB -hot 1MiB`: five nodes on tmpfs and four busy cores, one run each.
The figures are per volume and summed over the nodes. Bytes are all that the processes wrote, mostly to sockets.

| Promotion | Commits | Gets | Pool syncs | KB | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| Before, 64 at once | 5.0 | 3.7 | 2.8 | 100 | 11.8 to 13.9 |
| Paced probes of the killed source | 5.1 | 3.7 | 3.1 | 101 | 12.1 |
| And 256 at once | 4.3 | 1.4 | 1.7 | 85 | 8.3 to 9.1 |
| And merged commits | | | | | 7.7 |

| Group restore | Commits | Gets | Pool syncs | KB | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| Before, 32 at once | 10.8 | 14.1 | 9.9 | 275 | 39 to 47 |
| Shared reads of the plan, and paced probes | 10.8 | 12.7 | 9.9 | 246 | 41 |
| And 128 at once | 10.8 | 6.2 | 10.3 | 225 | 27 to 28 |
| And merged commits | | | | | 27 |

A promotion also syncs a handover record and its directory on five nodes. The first attach and write then cost 4.3 commits and 10 to 17 ms.

## Options

- **More volumes at once** (chosen). Raft, the shared gets and the pool already merge concurrent work, but a volume is a chain of 20 to 40 calls, so few of them met.
- **Merging concurrent commits in the client**, as nested transactions of one etcd request. It removed about half of the calls and no measurable CPU time, because each voter still compares and writes each key.
  It also changes what the voters' quota and salvage read in the log, so it would need a cluster version. A flat merge is worse: one conflict on a deletion marker fails all.
- **Fewer transactions in a restore.** Four are for its two pins, and one for its pending timestamp. That orders it with readers, and was left alone.

**Wrong guess.** Each restore fetched and decoded all names of its plan three times. That is quadratic, but was within the noise at 1,500 volumes.

## Times

4,000 volumes on a machine with 32 cores and one disk, which two clusters of five nodes shared. Each row is one run, with a killed source.

| Code | Promotion | First writes | Group restore | First reads |
| --- | --- | --- | --- | --- |
| The chosen changes | 7.5 s | 8.3 s | 15.5 s | 7.6 s |
| And merged commits | 8 s | 7 s | 15 s | Over 2 s; the run's timeout ended it |

A promotion thus takes 15.8 s to the last first write, which meets its goal. A group restore takes 23.1 s to the last first read, which misses it.
The five nodes used 13 cores during the restore. The first writes and reads attach 64 volumes at once.

Two other runs met an overloaded host, and timed out during their promotions. So the earlier code has no time on that machine.
