# Log tails on disk

## Problem

Release 0.1.0 kept every unpublished payload in memory, and hurried destage once a volume had four batches. During a burst, destage so took three
sevenths of the disk: bursts of 10x took the commit p99 from 7.9 to 62 ms on ten machines. Deferring it for 80 s of 10x needs 1.2 GB per node, more than the whole memory budget.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| How a new writer learns the tail | Members strip payloads after reading them. A volume's records lie between those of dozens of others, so that is one disk read each: 115,000 for 896 MiB. Or members keep the 26 header bytes in memory. | Memory. No stored format changes, and cluster version 1 reads whole records, with the old small budget. |
| Which payloads to evict | The oldest, as a cache usually does. Destage takes the oldest first, so it would read every batch. | The batch that is frozen while memory is short |
| Memory for batches that destage reads back | A node-wide semaphore. A deferred or blocked volume would hold it while an urgent one waits. | No wait. A batch is read, hashed and put in parts, whose size falls with the number of running stores. |
| Blocks between put and publish | They were kept for a refusal by the GC floor. | Dropped. A refused batch is stored again from the cache or the log. |
| Lookup in hundreds of batches | One map for the tail needs a lock for reads, or a copy at each publish. | A one-hash Bloom filter per batch: 2.2 µs for a miss in 136 batches |
| A share that falls below its tail (takeover, a neighbor's burst, a move) | Stop the writes until it fits, which takes seconds. | The limit falls by half of each publish, so writes continue at half the rate of destage. |
| A segment that lost a member | Copy its records to a new member, which destage then repeats. Or destage at once, on all affected volumes together. | Destage with a deadline of a minute |

The index was guessed at 96 bytes per block, and measured at 114 before its slices were clipped. The budget counts 112.

## Streams

One fio job at depth 128, with 1 GiB of random 4 KiB writes, on five nodes that share 8 busy cores and tmpfs. Runs take about 8 s, and include the final publish.

| Version | Seconds | CPU ms per MiB | Evicted MiB | p99 ms |
| --- | --- | --- | --- | --- |
| 0.1.0, seven runs | 6.9 to 8.3 | 35 to 41 | | 7 to 9 |
| Long tails for all, four runs | 8.8 to 12.4 | 40 to 44 | 109 to 733 | 7 to 16 |
| A small share for streams, three runs | 9.2 to 13.3 | 35 to 44 | 0 to 140 | 23 to 49 |
| And urgent destage from half of it | 6.9 to 9.1 | 32 to 37 | 0 | 14 to 17 |
| And urgent destage always (chosen) | 7.1 to 7.4 | 33 to 36 | not recorded | 11 to 12 |

A client that writes as fast as it can gains nothing from a long tail, and pays for reading it back. The small share alone did not help, because the holders still deferred the puts.
The first detector asked for under 3% of commit bytes and did not recognize fio: acknowledgements come in groups, so many writes of a deep queue find it empty.
Depth alone would also match an overloaded database, and would make its destage urgent at the worst time. A stream therefore needs both depth and 32 MiB/s.
The remaining difference in p99 was not traced.

## Found in review

- A trim or an expiry of a detached volume raised `PublishedTime` to the present although a full pool had refused its tail. A restore or snapshot of an instant within
  that tail then skipped the publish and gave an older state. The time now rises only without a log.
- An expiry does not wait for a refused tail, so its writes within the range were published later and kept. A publish now repeats the expiry for them.
- A fence waited without limit for an owner that answered probes but was cut off from the catalog. It now waits only while the tail shrinks, and maintenance only while the owner is up.
- A read collected every unpublished rewrite of a sector, on the event loop, before it dropped the replaced ones. A batch now unlinks them when it is frozen.
- Destage read the evicted predecessors of partial writes with up to 1,024 log reads per volume, each of a whole log batch. A node now has 32 in flight.

## Left as it is

- A restore publishes the tail before it takes effect: 2.6 to 3.8 s for 896 MiB. Ordering it after an unpublished tail needs a new state in the volume record, which salvage,
  backups, purges and restore plans would all have to handle. It would not help an instant within the tail.
- Destage reads one volume at a time. Only records within 16 KiB of each other share a disk read, so a slow volume costs one read per record.
- At 1x, a profile of the busiest node had 1.3% of its CPU time in resolving and hashing batches, 1.0% in their puts, 0.6% in applying catalog transactions, and under 0.4% in publishes. Larger batches would gain nothing measurable.
- On a disk of 8 GiB the budget is about 0.55 GB, or 37 s of 10x without any destage. Three log copies and three pool copies of 80 s would take 7.2 GB.

## Measurements

```sh
TMPDIR=/dev/shm go test ./test/faults -run LongTail -full-size -v
```

Seconds from the command until another node has served a write and reads, with a tail of 896 MiB in writes of 8 KiB. Three runs on five nodes that share 32 busy cores, on tmpfs:

| Command | Seconds |
| --- | --- |
| Forced attach | 0.17 to 0.26 |
| Detach and attach | 0.36 to 0.41 |
| Forced attach, after the writer and one more node were killed | 0.9 to 1.4 |
| Restore and attach | 2.6 to 3.8 |
| Snapshot and forced attach | 2.0 to 4.8 |
| Move without a warm-up, and attach. The source accepts writes until its tail is short. | 2.4 to 4.5 |

Partial-block writes make destage read the earlier writes to their blocks, in one pass over the log. It repeats a batch if those records are published during that pass; the warning `log records are already published` is harmless.
With 30% of such writes on [overloaded machines](campaign-results.md#on-separate-machines), a restore into the tail took up to 16 s, and up to 50 s with a nearly full pool.

A node that starts reads all its log files, so a long log delays it: 5.9 s for 2 GiB on a busy virtual disk (`go test ./internal/store/logstore -run - -bench OpenLongLog`).
