# One event loop

## Problem

[The roofline](write-roofline.md) found 18 context switches and 72 system calls per write at the mean load, where 6 and 18 are needed.
The [first poller](poller.md) gave up the lead before each handler, so that no handler could delay another. Any event during a handler then woke up to three threads.

## Design

- **The leader keeps the lead.** A timerfd gives it to another thread after 500 µs, which covers both a handler that blocks and more work than one thread can do.
- **Output is deferred** until the ready handlers have run. Frames for one connection share a TLS record and a system call, and appends share a sync. The local copy and NBD replies need no goroutine.
- **Short timeouts belong to the loop.** They end its sleep, so setting and stopping one wakes nothing.
- **A short read of a stream is not followed by one that fails.** `EPOLLRDHUP` covers an end of input that shares an event with data.
- **`runtime.goyield`** replaces `runtime.Gosched`, which always wakes a thread, and the count of runnable goroutines that avoided it (1.5% of the CPU).
- **Only a single serial client causes polling.** Before, ten volumes at 208 writes/s did too: 42 `sched_yield` calls per write, now 0.04.

## Results

Five nodes on one idle four-core machine, at the mean load, for 10 s. The second column also has [three copies](log-rounds.md) instead of four.

| Per write | 0.1.0 | Loop |
| --- | --- | --- |
| Context switches | 18.3 | 10.4 |
| System calls | 161 | 43, of which 11 set the timerfd |
| `read`; `epoll_ctl`; `futex` | 13.4; 17.9; 7.8 | 5.8; 0.2; 3.5 |

Five separate four-core machines, one run of 20 s each, with four copies in both builds. The second also has sector padding.

| | Before | Loop |
| --- | --- | --- |
| 1x: commit p50, p99 in ms; CPU µs per write | 2.50, 5.3; 1,974 | 2.43, 5.0; 1,278 |
| 10x | 8.0, 58; 559 | 6.7, 30; 516 |

With fio on one eight-core machine, depth 1 was unchanged (p50 634 µs for both). Depth 8 went from 6,500 writes/s at 497 µs of CPU to 7,400 at 325.

**One thread is a limit.** Cold reads at depth 32 were level with 0.1.0 on eight cores, but halved on 32. It also limited [deep queues of writes](deep-queues.md).

## Trials at 10x

Variants changed every 2 s within one run on the five machines. CPU is in percent of a core per node.

| Variant | CPU | Against | p50, ms | Against | Decision |
| --- | --- | --- | --- | --- | --- |
| The kernel's default time slice instead of 100 µs | 101.5 | 107.4 | 7.4 | 8.0 | |
| 500 µs (another run) | 97.7 | 99.9 | 12.5 | 13.1 | Adopted: it should still preempt containers, which was not measured again |
| Takeover after 1.5 ms | 98.9 | 99.9 | 14.0 | 13.1 | Rejected |
| Takeover after 2 ms, and 400 KiB encrypted on the loop | 100.7 | 100.7 | 14.9 | 11.1 | Rejected |
| No spare processors | 97.3 | 99.9 | 12.0 | 13.1 | Rejected: blocking syncs could hold all of them |
| Reno instead of BBR | 104.7 | 107.4 | 7.6 | 8.0 | Within the noise |

## Wrong guesses

- That fewer system calls would cut the CPU at 10x as much as at 1x. A saturated node already batched by accident, at the price of its latency.
  What remains at 10x is mostly per byte: each written byte crosses TCP and TLS eight times, and is hashed four times.
- That setting a timerfd twice per iteration would be expensive in a virtual machine. It is 1 to 2% of the CPU.

## What is left

At 1x, the kernel's sockets, `epoll_wait` and `io_submit` are 38% of the CPU, at nearly the needed number of calls. A submission takes 40 to 50 µs here.
Go's scheduler is 10%, mostly for the catalog's heartbeats. Two of the writer's four wake-ups only count a copy; avoiding them would save an estimated 5%.
