# One admission queue per volume

## Problem

A client was killed while its 8 MiB write waited for a write limit. Its successor wrote and flushed the same block, and in 3 of 10 rounds
the dead client's data then replaced it. Five waits (write limits, full pool, log budget, pacing, staging) each woke all their waiters, which then
raced. A discard of an unallocated range was acknowledged without passing any of them.

A queue alone is not enough. The server reads one write of a connection at a time, so a dead client's further writes are still in its socket, and would
enter the queue behind the successor's.

## Options

None but the last was built.

| Option | Assessment |
| --- | --- |
| Cancel a connection's writes when its reader sees the end of input | The reader sees that only after all the unread writes. |
| Cancel on the poller's hang-up event | The event races with the successor's write. |
| Make a new connection wait for the closed ones | Misses a successor that connected earlier, or uses the block device. |
| Poll the socket for each write | Correct, at one system call per write. |
| Poll only if the write has waited, or if another connection's write was admitted last | Chosen. One connection makes no system call. |

The poll and the admission happen under one lock. A write that was issued after the close and is admitted first changes `lastClient`, so the closed
connection's next write is polled, and dropped. A drop or a skipped discard clears `lastClient`, so the later writes are dropped too and leave no gap. Only
`POLLHUP` counts: a client may shut down its sending side after `NBD_CMD_DISC`, and still expect replies.

The third option remains as an addition, so that a successor's first reads do not see data change. It is limited to a second, because a volume must
stay readable while its log accepts nothing.

## Large writes

A payload must have memory before it is received, so its write passes the gates first. A write that only looked at the gates, and queued again with its
payload, would be overtaken, and throttled volumes would hold payloads while they wait. One that kept the head of the queue would let half a payload stop
the volume. So it keeps its position for 250 ms, and only if it has waited. Otherwise connections receive and compress in parallel, as before.

## Cost

CPU time of the writer's node per random 4 KiB write, with destage: fio at depth 32, 102,400 writes, five nodes on tmpfs. The builds ran at the same time,
four times, on a loaded machine with 32 cores.

| Build | Mean µs | Range |
| --- | --- | --- |
| 0.1.0 | 94.7 | 88 to 101 |
| The commit before the queue | 95.8 | 90 to 100 |
| Queue, split writer, reservations | 95.9 | 87 to 103 |
| With the [memory budget](memory-budget.md) complete | 96.4 | 89 to 103 |

Three shorter, alternating runs of the first and the last build differed by 4 to 8%, and by 3 to 6% for 1 MiB writes. That was not explained.
`BenchmarkWrite` went from 37 to 36 allocations at depth 1, and from 6 to 5 at depth 128: a write that does not wait has its ticket on the stack.

## The stages share a lock

`Writer` became six types with one mutex. Admission, stamp and log append must be one step for the order above, and a lock per stage would add
hand-offs to every write.
