# Load generator: pacing, verification and merging

## Pacing

Latency counts from the scheduled time, so any lateness of the generator is added to a figure of about 1 ms.
`go test -bench SleepDelay ./internal/tools/bench` measures the lateness of a 100 µs sleep. Three runs on a shared 32-core VM:

| Method | p50 µs | p99 µs |
| --- | --- | --- |
| `time.Sleep` | 1,055, 1,039, 1,055 | 1,767, 1,519, 1,807 |
| timerfd read through Go's poller | 58, 57, 62 | 579, 615, 759 |

Two other options were not built. Spinning is more exact, but takes a whole core at 10,000 requests/s, and small test
machines have one core for the node and the generator together. `nanosleep` keeps the goroutine's processor until the
runtime retakes it, which delays reply handling on such a machine. The timerfd was chosen. Its remaining lateness is
reported as "send delay" and is not subtracted.

One goroutine paces all volumes and sends small requests itself. Bulk writes, and all requests of a volume with a full
queue, go through a per-volume backlog, so neither generating 1 MiB nor a stalled volume shifts another volume's schedule.

## Verification

A block is its version number followed by an AES-CTR stream of (block index, version) under a random key. The generator
keeps two counters per block instead of data or hashes, and accepts a read of any version between the last acknowledged
and the last issued. Tests seed lost, stale, misplaced and corrupted blocks and expect each to be reported.

## The unit of the rate

`--rate` could count requests or 4 KiB blocks. It counts requests, which is the heavier load: the default shapes write
about 1.7 blocks per request. CPU is reported in both units.

## Histograms

Percentiles of separate machines cannot be averaged, so results carry histograms. A dense HDR histogram with two
significant digits up to an hour takes about 27 KB; three for each of 10,000 volumes would be 800 MB. A map from bucket
bound to count has the same error, is small for idle volumes, and is its own JSON format.
