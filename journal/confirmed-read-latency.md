# The latency of a confirmed read

## Problem

[Confirmations](paused-machines.md#reads) raised a cache hit from 77–89 to 313 µs, although a loopback round trip takes 73. A member counted
a confirmation as no request, so its event loop had no leader, and each one passed through Go's poller and a new worker.

## Method

Five nodes and fio ran on a quiet virtual machine with 32 cores, whose disk reads 4 KiB in 38 µs. Each cell is one run of 1.5 or 2 s on a volume of 2 GiB,
with the packs evicted and the indexes cached. The rows are from three such machines. Equal code gave cache hits of 107 to 142 µs, so smaller differences mean little.

| Version | Cache hit: p50, p99, µs | Cold read: p50, p99, µs |
| --- | --- | --- |
| Before | 301–334, 618–766 | 289–313, 651–774 |
| Confirmations keep the member polling, and are sent after the fetch | 163–169, 449–453 | 264–272, 651–684 |
| Also the [lazy takeover alarm](commit-lane-member.md), and three allocations per cached read instead of eight | 107–142, 350–436 | 241, 618 |
| **Also a preference for the owners that confirm** | | 226, 514 |
| The third row without any confirmation, as the floor | 49, 183 | 206, 553 |

A confirmation thus costs a cache hit 60 to 90 µs. About 50 of them are the two TCP sends, in which the kernel also runs the receiver's side.
A cold read pays 35 µs, because its fetch overlaps the round. It raises the CPU time of a lone cold read from 360 to 890 µs, because two more nodes poll.

## The preferred owner

A local fetch took 113 µs and a remote one 210, and a sleeping owner wakes twice: for the request and for its disk. In a cluster of five,
the reader and the two members that confirm own every block between them. A lone fetch therefore prefers, among equally near owners, one
that has answered on the log's lane within 1 ms. [An earlier trial](poller.md) of one fixed owner had not changed p99, but then no other request kept that owner awake.
The row above fixed the two members by name. The rule has no effect in a large cluster, where a member is rarely an owner.

## Not built

| Option | Reason |
| --- | --- |
| A flag in the request that tells the member to poll | Built for the second row, then removed: the loop now polls at any high rate of events. |
| Confirmations on the connection for gets, to share its sends | A get that blocks on a stalled disk would hold up the confirmations behind it. |
| Several rounds in flight | At depth 32, a read waits 40 to 55 µs of 700 for its round, and omitting confirmations did not raise the rate. |
