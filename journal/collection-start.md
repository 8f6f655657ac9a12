# When a collection starts

**Problem.** A cycle started by time: after the interval or three times the last cycle, and sooner only once the coordinator itself was 80% full. An overload of 90 s filled the pool with garbage, and writes got ENOSPC. At full size the same rule would repeat a cycle of 1.5 hours four times a day, for 1% of garbage each.

**Decision.** The coordinator projects the time to a full pool from the space ledger's level, which covers all nodes. It starts at once, with a floor delay of 2 s, if that is less than three cycles or than the time since the last one. A cycle that takes a minute or more otherwise waits until the stored bytes per retained block have risen by 4%.

Five nodes of 1,600 MiB on tmpfs, retention 10 s, default interval, 3,750 writes/s for 90 s; one run each, on a loaded machine:

| Rule | Failed writes | Largest sampled pool |
| --- | --- | --- |
| By time (947b04c) | 8,180 | 7.2 GB |
| Projection from the last 10 s | 578 | 6.5 GB |
| Projection from a peak rate that decays over a minute, checked every 2 s | 0 | 5.9 GB |

The first projection failed because a sample that spans a cycle shows the pool shrinking, so the next cycle came 10 s late. With twice the rate and 1,500 MiB it refused 108,000 writes, and the pool still held 3 to 4 GB after each cycle. The likely cause is that a volume trims only when it publishes, so far more than 10 s of writes are retained.

The estimate of garbage is tested only in virtual time. It misses deleted snapshots and backups, and a change of the compression ratio distorts it, so the daily cycle stays.

## An overload still fills a small pool

Five nodes of 3 GiB and the generator shared three cores, on tmpfs. The retention was 10 s, and the load 1.9 times the capacity for 80 or 90 s, which writes about 1.3 times the pool. One run each:

| Variant | Failed requests | Finding |
| --- | --- | --- |
| Projection alone, two runs | 195,982; 88,805 | Cycles start in time and delete almost nothing. GC holds lag one or two generations. |
| An urgent cycle waits 15 s for the held logs | 130,803 | The publishes take longer. |
| It raises the generation every 3 s, and marks with the priority of reads | 184,854 | The mark falls from 8 to 11 s to 3 to 5 s. The sweep limit does not move. |
| It has the held logs published beside it | 126,196 | No change of the limit. |
| And starts a minute earlier | 170,336 | The same. |

Only the priority of the mark remains. The guess that generations were too coarse was wrong: volumes with direct writes, idle ones too, stayed unpublished for 30 to 60 s while direct
puts stored 200 MB/s, and one such hold keeps all newer garbage. [That age is now bounded](log-turnover.md#tails-with-direct-writes). It matters only if a pool fills within minutes.
