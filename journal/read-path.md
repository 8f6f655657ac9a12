# Read path: roofline, direct first misses and readahead

## Problem

Uncached 4 KiB reads ran at 25,000 to 32,000/s against a goal of 55,000, and cold scans at 734 to 836 MiB/s against 1,070.
Part of that was an overloaded machine: in a quiet minute the same code gave 43,000/s, 970 MiB/s and a depth-1 p99 of 1.6 ms.

## Method

Five nodes and fio had 16 of 32 vCPUs and one virtio disk. Other work ran on the rest, and the host stole up to 7 cores. Runs of a
second gave 10,000 to 42,000 reads/s, whatever the variant. Temporary code therefore switched variants every 200 ms inside one fio
run, with the packs evicted before each interval, the hash index cached, and every miss treated as a first one. Figures are
medians of 8 to 18 intervals. **Compare only within a row.**

## Roofline

| Limit | Measured with fio | Bound on Varve |
| --- | --- | --- |
| 8 KiB direct reads at depth 32, since a record spans two pages | 93,000/s | |
| The same from 32 threads, buffered | 60,000/s | The limit of the old design |
| One fio job on cached blocks, at 98% of its core | 76,000/s | Above 60,000/s the client is most of the queue |
| 32 KiB direct reads at depth 64 | 1,530 MiB/s; up to 1,800 at other times | 1,150 to 1,350 MiB/s at 1.33 bytes per byte |

Of five nodes, the reader's own supplies 60% of a scan from dense records, the next 30% from every second record, and the last 10%
from every sixth. Reading only the pages that those touch would still be 1.25 bytes per byte.

| Mean µs of one 4 KiB read, final code | Depth 1 | Depth 32 |
| --- | --- | --- |
| fio and the socket, both ways | 190 | 160 |
| Disk | 140 | 190 |
| Nodes, with a TLS round trip for two reads in five | 410 | 350 |
| CPU of all nodes | 970 | 176 |

At depth 1 every step starts on a halted vCPU. In a trace, each of a local read's four goroutine hand-offs took 10 to 33 µs, the
submit 76, a TCP send 77, and verifying and caching the block 36. At depth 32 the profile is flat apart from wake-ups and the
disk's doorbell; SHA-256 is under 2%.

## Changes that were kept

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Asynchronous direct reads | Depth 32, `GOMAXPROCS=4` | 19,900/s, 224 µs CPU | 46,900/s, 150 µs |
| | Depth 32, 16 processors, three runs | 30,800; 48,100; 39,900/s | 46,000; 47,000; 42,400/s |
| | Depth 1, p50 | 617; 682; 606 µs | 558; 647; 617 µs |
| | Scan, into Go's heap | 1,389; 1,257; 663 MiB/s | 1,175; 941; 710 MiB/s |
| Buffers in huge pages | Scan | 710 MiB/s | 1,116 MiB/s |
| Remote single gets without a reader goroutine | Depth 32, two runs | 39,500; 42,400/s | 43,400; 45,900/s, 13 to 16% less CPU |
| | Depth 1, p50 | 653; 617 µs | 572; 640 µs |
| `scheduling.NoteRequest` on a get, at a load average of 400 | Depth 32 | 23,400/s, 231 µs CPU | 26,600/s, 207 µs |
| | Depth 1, p50 | 1,318 µs, 1,656 µs CPU | 1,179 µs, 1,332 µs |
| Joined reads for the check of a deduplicated put | Copy of a stored 512 MiB image | 62; 61; 59 MiB/s, 763 reads per MiB | 295; 277; 286 MiB/s, 21 reads |

**Direct reads.** A buffered miss holds one of Go's processors until sysmon takes it back, which a small machine cannot hide. It
also allocates pages. Buffered runs were either fast or slow, probably as the host did or did not have to supply that memory first.
Blocking direct reads reached 43,600/s in the run with 30,800 and 46,000.

Linux AIO completes in the interrupt and signals a descriptor in Go's poller. io_uring was not built: containers usually forbid it,
and it completes a buffered read on the submitting thread, which in Go is probably asleep. fio's buffered io_uring reads ran at
20,300/s beside 26,900/s from threads, in one noisy pair.

Reading everything directly would discard the page cache as the cluster's second cache. `cachestat` therefore keeps cached ranges
buffered, and a range that misses twice is read into the cache. Before Linux 6.5, or without an AIO context, all reads are buffered.

| Cost | Before | After |
| --- | --- | --- |
| Zipf reads of 4 GiB from a cold start, 8 s: disk reads per read | 0.32 to 0.33 | 0.38 to 0.40 |
| The same: reads/s | 67,500; 74,900; 71,600 | 72,200; 67,900; 81,500 |
| SIGKILL to the end of the process, which now frees an AIO context | 26; 31 ms | 90; 109 ms |
| Memory; descriptors | | Up to 18 MiB; a second one per pack |

**Huge pages.** I expected direct scans to be faster at once, and they were slower: a disk read took 6.8 ms instead of 2.1. The
likely cause is that heap pages are scattered, so that each is a segment of its own. With huge pages it took 2.3 ms.

**No reader goroutine.** The connection's goroutine starts the read if the index page is cached, and the completion sends the reply.
`io_submit` can wait for a full disk queue, and that node then looks paused on the peer's read lane. Local gets keep their reader, because
the caller must stay free to take a hedged reply, and the gain was nil: 38,900 against 37,300/s.

**Deduplicated puts** read each stored copy by itself. That was hidden while new packs stayed in the page cache. It also slowed new data,
because destage repeats the put of an abandoned direct write.

## The tail at depth 1

The benchmark evicts the hash index too, and Ceph keeps its metadata in its own memory. This trace covers the first 4,840 reads after
that eviction, on a busy machine. Times include fio.

| Owner, index page | Share of reads | p50, µs | Share of the slowest 2% |
| --- | --- | --- | --- |
| Local, cached | 25% | 493 | 9% |
| Local, uncached | 35% | 660 | 27% |
| Remote, cached | 11% | 851 | 9% |
| Remote, uncached | 28% | 1,147 | 54% |

The last class has six wake-ups in sequence: two each for fio, the network and the disk. Their five intervals, with fio's as one, each had a
p98 of 670 to 1,200 µs, and no other step exceeded 290. Wrong guesses: first touches of the growing content cache (p98 34 µs), and
misses in the time index or hedges (one read in all).

Locking the index in memory would remove one disk read from this benchmark, whose index has 17 MB per node. It was not built, because
a full node's index has 70 GB, and the page cache already keeps a small one.

## What gained nothing

| Trial | Without | With |
| --- | --- | --- |
| Joining records only across one block instead of two: 4% fewer bytes, 45% more reads | 1,318 MiB/s | 1,214 MiB/s |
| A readahead window of 16 MiB | 1,290 MiB/s | 1,265 MiB/s |
| 96 blocks per read task | 1,290 MiB/s | 1,310 MiB/s |
| No hedges | 1,290 MiB/s; 38,900/s | 1,285 MiB/s; 38,900/s |
| `GOGC=800` | 38,900/s | 37,500/s |
| Not caching fetched blocks | 47,000/s | 47,400/s |
| Reno instead of BBR | 39,500/s | 38,100/s |

Grouping each put's records by their three owners would, by calculation, bring a scan to about 1.05 bytes per byte. It was not built: it
helps only below about ten nodes, and an 8 KiB database read would need about a fifth more disk reads.

## Scans in a large cluster

Scans fell from 46 to 7 MiB/s between 10 and 192 one-core machines. Readahead refilled 2 MiB at a time, which is three blocks per
node. The replies also queued at the reader for longer than the hedge delay, so it asked other owners for blocks that were
already arriving, in even smaller requests.

A batch is now 16 blocks per node, from 2 to 12 MiB, and shrinks when other readers would evict it before its use. A request is overdue
only once the replies to its own fan-out and the previous one have stopped. The two were measured together, with 64 processes on
tmpfs, the reader's node on one core, and 1 MiB reads at depth 1:

| Alternating runs over 512 MiB | Before | After |
| --- | --- | --- |
| MiB/s | 230; 201; 227 | 262; 246; 259 |
| Hedged requests | 2,920; 2,491; 2,514 | 2; 2; 41 |
| CPU of the other nodes, ms per MiB | 10.2; 12.1; 11.2 | 7.9; 8.1; 8.1 |
| p50, p99 of a read, ms | 3.9 to 4.9, 10 to 13 | 0.8 to 0.9, 16 to 20 |

On separate one-core machines, a scan of 128 MiB then ran at 52 MiB/s with 10 nodes and 31 with 100. The earlier runs, over 32 MiB and on
other machines, gave 46 and 15.

With two of five nodes paused during a scan, the longest read was 51 to 69 ms, against 43 to 84 ms before. On a slow link a hedge now
waits until the other replies of up to two batches have arrived.

## Scans against the disk, and at 100 nodes

With [this method](confirmed-read-latency.md#method), a scan ran at 1,264 MiB/s, or 64% of the disk's 1,964. It reads 1.28 bytes per byte, so the disk
was at 82%, and the floor for five nodes on one disk is 1,530. Only the grouping of puts described above can raise that floor.
[Assistants](read-assistants.md) in place of parallel mode gave 1,250, and a single loop for the misses 1,231.

On tmpfs, 1 MiB reads at depth 1 ran at 632 MiB/s with 10 processes and 463 with 100, all on 32 cores. The reader's CPU time rose from 4.9 to 5.5 ms per MiB.
The 17 against 55 MiB/s at 400 machines were measured beside a read-back that saturated them, and were not repeated.

| Requests per MiB, from a model with random owners | 10 nodes | 100 | 400 |
| --- | --- | --- | --- |
| One order of the nodes per batch, as built | 4 | 13 | 27 |
| A greedy set cover | 4 | 11 | 20 |

At about 35 µs per request, the set cover would save 4% of the reader's CPU time at 400 nodes, before its own cost. It was not built.

## Open

- A miss in the hash index was still a blocking buffered read. [one-read-path.md](one-read-path.md) continues from here.
- Depth-1 latency is bound by wake-ups. [poller.md](poller.md) removes those on the reader's node; an idle owner still has to wake.
