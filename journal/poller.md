# Removing wake-ups: the poller, asynchronous commits and busy polling

[event-loop.md](event-loop.md) replaces the change of leader before each handler, and narrows the polling.

## Problem

A write at depth 1 took about 750 µs, of which the disk needs 250. A scheduler trace showed ten thread wake-ups in sequence. On this
virtual machine each cost the waker 20 µs and the woken thread 50, and most woke a second thread that found no work. A cold read had six.

An earlier trial of poller threads had gained only 8%, because it left the disk's wake-ups and slept between events.
[poller-faults.md](poller-faults.md) records the review of this design.

## Design

- **One leader waits in its own epoll set**, and runs socket readers as coroutines. While it runs one, a second epoll set in Go's poller
  starts another worker if an event arrives. A handler may therefore block, and no thread wakes unless there is work for it.
- **A log commit is one AIO write with `RWF_DSYNC`.** The kernel goes from the write to the flush on the interrupt's core.
- **A serial read is a chain of callbacks.** Anything unusual, such as an uncached index page or an expired lease, falls back to the blocking path.
- **The leader polls** after an event that is usually followed by another within 500 µs, while four requests in five are serial and cores are idle.

## Each change by itself

Five nodes and fio ran on an otherwise idle 32-vCPU guest. Variants changed every 200 ms within one run, as in
[write-latency.md](write-latency.md). Each has about 1,000 requests, so p99 differences below 20% mean little.

| Write at depth 1, without the flush, µs | p50 | p90 | p99 |
| --- | --- | --- | --- |
| Poller alone | 730 | 937 | 1,294 |
| With asynchronous commits | 727 | 923 | 1,288 |
| With polling | 606 | 780 | 1,216 |
| **With both** | 506 | 687 | 1,111 |
| Both, polling after every event | 515 | 681 | 1,149 |
| The same, without a local copy | 469 | 615 | 928 |
| The same, with a local copy and three sends | 422 | 582 | 1,067 |
| Polling after every event without `sched_yield` (another run) | 524 | 1,594 | 2,705 |

| Cold read at depth 1, index cached, µs | p50 | p90 | p99 |
| --- | --- | --- | --- |
| Polling, blocking path | 291 | 418 | 640 |
| Callbacks, no polling | 274 | 380 | 528 |
| **Both** | 211 | 317 | 438 |
| Both, preferring one remote owner | 178 | 282 | 436 |

Three sends and no local copy both lose on separate machines ([log-send-policy.md](log-send-policy.md)). Preferring one owner
keeps that node polling, which works only in a tiny cluster and does not change p99.

## Together

| Three alternating runs of 1.5 to 3 s | Before | After |
| --- | --- | --- |
| Write at depth 1: p50 µs | 807, 725, 774 | 461, 528, 485 |
| p99 µs | 1,384, 1,188, 1,466 | 946, 1,057, 1,090 |
| CPU µs per write | 1,402, 1,286, 1,351 | 2,129, 2,409, 2,246 |
| Cold read at depth 1: p99 µs | 799, 758, 733 | 537, 537, 569 |
| Thousand cold reads/s at depth 32 | 37.0, 41.8, 43.1 | 40.3, 39.3, 42.5 |
| Thousand writes/s at depth 128 | 32.1, 36.6, 33.0 | 32.4, 33.5, 32.9 |
| 10,400 skewed writes/s: CPU µs per write | 730, 698, 696 | 665, 629, 637 |

The skewed p99 did not change: 7.8 and 8.0 ms before, and 7.0 to 9.2 in four runs after, at 14 s each.

**Polling costs CPU at light load**: two thirds more at depth 1, and a third more at 208 writes/s. On separate 4-core machines with a round trip
above 1 ms, it took 22% more than the old code and saved 0.1 to 0.2 ms at p50. With `--busy-poll 0s` they used about 14% less than the old code.
It is on by default because latency is the first goal and it uses only idle cores. On saturated one-core machines, which never
poll, the new code was about 10% slower in five of seven rounds. The cause is unknown.

Two runs of the new code had a stall of all volumes, of 0.3 and 2.7 s. Four repetitions beside an independent disk probe had none,
and a later run on a contended host had one of 0.6 s, while the probe's longest write took 88 ms.
I guessed a pause of the whole machine. The one such stall that was [reproduced](stalls.md) was a backlog behind a slow disk.

## Failures and wrong guesses

| Trial | Result |
| --- | --- |
| Polling without `sched_yield` | Worse than no polling. The kernel queues woken threads behind the poller although other cores are idle. |
| Polling at any load | Depth 128: no gain, and 206 instead of 170 µs of CPU. Reads at depth 32: 13% fewer. Skewed load, with the next row: p50 20% lower, p99 0 to 16%. |
| `sched_yield` in hash, TLS and pack loops | Skewed p50 5% lower; p99 5.2 and 7.6 against 5.2 and 6.0 ms |
| Never yielding to goroutines that a handler made ready | A blocking read took 845 µs at p50, because each hand-off waited for another thread. |
| `runtime.Gosched` after every event | It wakes a thread each time: p50 914 against 697 µs on a busy machine. The leader now asks the runtime whether anything is runnable. |
| Callbacks for all small reads | 34,200 against about 42,000/s at depth 32, where one thread then verifies every local block |
| No leader unless the load is serial | 5 to 15% more CPU per read at depth 32 |
| Small batches ahead of large ones in the commit queue, with groups of 132 KiB and a separate connection | Skewed p99 8.6 against 5.9 ms, and no gain for cold volumes. The slowest commits wait for their own volume's large writes, which this delays. |
| Go's heap in huge pages; a timer slack of 1 ns; no Go collector | Within the noise |
| Eight processors instead of 36 | 8% more reads at depth 32. Blocked index reads could then hold all of them. |

I expected depth 128 to have one bottleneck. Of its 3.8 ms, 1.0 is in fio and the socket, 0.6 in the writer's queue, 0.7 in a member's commit and
1.5 in transfers and waits for the previous commit. With the data on tmpfs it reached only 37,000 to 54,000 writes/s.
