# The volume writer and destage

## Problem

One volume may take 50,000 writes/s, while 4,000 others take about 20 each and share one etcd. Every write must reach the
history, reads must see exactly the acknowledged writes, and none of that may sit between a write and its acknowledgement.

Only the chosen designs were built. Figures for the alternatives are arithmetic.

## Unpublished writes

One map per volume would be simplest, but a publish would delete about 2,000 keys under the lock that sequences writes.
Instead the tail is a list of batches, each with its own pointer-free map. Freezing one swaps a pointer, publishing one drops it,
and frozen batches are read without the lock. A read probes at most 16 maps at the default limits. Zeroed ranges are intervals,
because one 4 GiB trim would be a million keys.

Replaying a suffix of the writes on a state that already has some of them changes nothing. That made adopting another node's root
cheap: the writer swaps its view, keeps any batch that straddles the published sequence, and skips the published entries. The one
trap is a root with writes that the writer has not acknowledged yet. Its older batches on top of that root would show a state that
never existed, so the swap waits for those acknowledgements.

A partial block is logged as its bytes and merged at read or destage time. Reading first would put a pool get, or a WAN round trip
after a move, into the commit latency, and would have to hold back later writes to keep their order.

## When to publish

| Rule | Transactions/s for 4,000 slow volumes |
| --- | --- |
| Every second | 4,000 |
| After 2 s without a write | up to 2,000 |
| 8 MiB or 20 s (chosen) | 200; about 440 in a tenfold burst |

The age is jittered by a quarter. A hot volume fills 27 batches a second; four are hashed and put at once, and one transaction
publishes all that are ready. [background-work.md](background-work.md#the-destage-interval) measures other intervals.

## Backpressure

Fixed shares of 512 MiB among 30 volumes give the hot one 17 MiB, or 80 ms at full rate. One queue for the node puts idle volumes
behind the hot one. The chosen share is the node's free budget, between 2 and 128 MiB, so N saturated volumes leave 1/(N+1) free.
A request may overshoot the share. That removed node-wide wake-ups and the starvation of 32 MiB requests, at the cost of one request
per volume above the budget.

Budget returns in lumps, one per publish. Above half its share a volume is paced by a delay that grows without bound toward the
share, so no rate needs measuring. In the simulation in `budget_test.go`, with 8 MiB freed every 100 ms, no write waits 2 ms.

## Commit wait

The acknowledging goroutine reads the clock once per reply. If a stamp has not passed, one goroutine per volume sleeps the remainder,
with `nanosleep` below 2 ms. Spinning was rejected because it would stall the connection's reader, which other volumes share.

## Measured

`go test -bench Destage -benchtime 500000x ./internal/volumes/volume/destage`, three runs, on a shared 32-core machine at a load average
above 200: 11.3 to 11.5 µs and 2 allocations per unique 4 KiB write, without the log and the data puts. So 50,000 writes/s need 0.6 cores.

| Part | µs per write |
| --- | --- |
| Before the acknowledgement: compression 1.0, payload allocation and copy 1.8, batch map 0.3 | 3.1 |
| SHA-256 | 3.5 |
| Rest of resolving a batch | 0.9 |
| Index and publish, the only serial stage | 2.0 |

I expected compression to dominate the first row. The allocation costs more. Payloads cannot be recycled, because the log may still
send one after it is durable; a release callback from the log would allow it.

Five processes on that machine, with data on tmpfs, reached 12,000 to 15,000 writes/s at depth 128 with no backpressure, so destage
was not the limit. The load made that run useless as a measure of the peak rate. In it, 128 KiB reads at depth 1 ran at 142 and
181 MiB/s in sequence, with readahead, against 50 and 55 MiB/s in random order.
