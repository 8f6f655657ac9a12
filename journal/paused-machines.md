# No answer depends on one machine's clock

A hypervisor that pauses a machine stops `CLOCK_BOOTTIME` too. With a node in a QEMU guest, one pause gave
[a stale read](bugs/paused-vm-serves-stale-read.md), [a backdated write](bugs/paused-vm-backdates-write.md) and
[refused instants in unrelated volumes](bugs/paused-vm-makes-all-volumes-refuse-instants.md). SIGSTOP gives none of them, so no fault test had seen it.

## Reads

A read takes a ticket, and is answered once three members have accepted a request that was sent later. An append counts.

| Option | Result |
| --- | --- |
| Keep the lease behind a switch | Rejected: it saves one round trip on cache hits only, and every takeover would have to know each writer's setting. |
| One message per member that lists all volumes | Rejected: a new wire format. One frame per volume, all sent in one task of the event loop, shares the same system calls, and members of 0.2 understand it. |
| Ask all five members | Rejected: four messages instead of two over the network. A round asks the three that answered first last time, and the others after 2 ms. |
| Several rounds in flight | Not built. With one, a read waits at most two round trips, and the work per read falls as the load rises. |

Whether a lease may exist stays in the volume's `LeaseOutstanding`, not in the segment: a recovery under the same epoch can publish and drop
the segment while its lease still runs. Writers set the flag until the cluster has version 3, because a node of 0.2 resumes an interrupted fence only if it finds it.

## Stamps

A write that was never acknowledged is in the history too, so a check before the acknowledgement is not enough.

| Option | Result |
| --- | --- |
| Members store the time of receipt, and the recovery judges | Rejected: a late receipt is a stall or a pause, and only the writer can tell which. After a partition and a crash, both ordinary, the recovery would refuse instants. It also changes the log's format. |
| Stamp the write again | Rejected: the local member has the first stamp, and all copies of a sequence must be equal. |
| **Members refuse an append after its deadline** | Chosen. No other machine ever stores an unchecked stamp, so the recovery has nothing to judge. A stall costs a second send and no instant. |

The deadline is 100 ms, the size of the smallest step, or the hedge delay if that is more. A fixed one would send every bulk batch twice on a link with 200 ms of queue.
Replies carry the member's time, which restores the 100 ms for acknowledged writes, and catches a clock that jumped forward.
A refusal makes the writer ask the voters, record what it has misordered, and send without a deadline. Meanwhile it retries with new deadlines,
so a stall or one wrong member needs no voter.

The writer's own member shares its clock, and accepts. A recovery therefore takes the log's end only from complete replies if those prove absence,
and the writer's node reports itself as incomplete if it has unchecked records and its clock stood still.

**What remains:** if the complete replies do not suffice, a record that only the writer's node has may have been acknowledged, and is kept with its stamp.
It is early only after a pause, a failure of that node before it reaches the voters, and two more members down or restarted. Refusing there would refuse
the outage of every power loss. Writing locally only after a remote reply would close it, for a further round trip in each commit.

## Steps

Probes return the voter's monotonic clock too. If the offset to most of those has moved with the step, the voters saw none, and it is **local**:
only this node's own stamps are suspect. Comparing each voter's wall clock with its monotonic clock is wrong, because with two
wrong clocks a step of one more moves the median. Asking the voters for their steps fails after a rolling restart.

## Measured cost of reads

Median (range) of [the same runs](self-proving-log.md#measurements). The confirmation is the likely cause, but was not timed by itself.

| Figure | 947b04c | f8ad5c4 |
| --- | --- | --- |
| Cache hit, p50, µs | 77 (74–80) | 319 (287–351) |
| Cold read at depth 1, p50, µs | 267 (261–275) | 329 (293–403) |
| Cold reads/s at depth 32 | 26,550 (26,523–27,458) | 19,276 (15,566–19,538) |
| CPU per such read, µs | 183 (176–183) | 208 (203–253) |
| Cold scan, MiB/s | 990 (942–1,039) | 997 (906–1,096) |
