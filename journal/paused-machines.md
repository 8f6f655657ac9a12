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
| **Members refuse an append after its deadline** | Chosen. A machine with a correct clock never stores an unchecked stamp. A stall costs a second send and no instant. |

The deadline is 100 ms, the size of the smallest step, or the hedge delay if that is more. A fixed one would send every bulk batch twice on a link with 200 ms of queue.
Replies carry the member's time, which restores the 100 ms for acknowledged writes, and catches a clock that jumped forward.
A refusal makes the writer ask the voters, record what it has misordered, and send without a deadline. Meanwhile it retries with new deadlines,
so a stall or one wrong member needs no voter.

## Members that share the pause

The writer's own member shares its clock, and so does one that was [paused with it](bugs/machines-paused-together-backdate-writes.md). Both accept the early stamp.

| Option | Result |
| --- | --- |
| The writer's node reports itself as incomplete, and a watcher records the pause within 5 s | Replaced. Both need the writer's process to survive, and the first made a recovery wait for members that were down. |
| Apply the stored steps of any two members | Rejected: it misses a writer that crashes with one paused member left, and refuses instants after a pause of two members alone. |
| Refuse every stamp that no running member verifies | Rejected: a power loss leaves no such member. |
| **Members store their pauses, and a member without one verifies the records that it holds** | Chosen. A commit gains 8 bytes and no round trip. A recovery gains one probe of the voters per holder and one catalog read per member. |

A member confirms its clock and stores its pauses before it answers a seal, and otherwise within 250 ms of noticing them. The recovery stores its verdict before it copies a record, because the next one
would take the copy for a verification. A writer checks its own stamps before it closes a segment, because no seal follows. An append carries its first stamp: a writer repeats it with new deadlines, so a member can accept a stamp from before its own pause.

## What cannot be known

A recovery with three complete replies keeps only records of running processes, each of which has either verified the stamp or stored its pause. A wrong stamp thus needs three members that have restarted or are destroyed,
and that no member which shared the pause has reached the catalog since. No protocol can do better there. Take a set H of machines, with the writer and all holders of a record, and the instants t0 < t1:

- **A.** At t0 the client sends a write, and H stores it. All other messages are lost. H loses power, and starts after t1.
- **B.** H is paused at t0 and resumed at t1. The client sends the write, H stores it, and all other messages are lost. H loses power, and starts at the same time as in A.

H runs the same steps with the same clock readings in both, and the others receive the same messages, so all disks and memories are equal afterwards. An instant between t0 and t1 must contain the write in A if it was acknowledged, and must not in B.
A refusal in B is also one in A, and so of the outage of every power loss. Dropping the record loses an acknowledged write if H has three members. If it has fewer, two other members have restarted too, and may have come back with older disks, so the recovery cannot exclude that.
The only way out is to store no write before a machine outside every possible H has answered. A voter's reply would do, at a further round trip per commit, and no write could then proceed without the voters.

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
