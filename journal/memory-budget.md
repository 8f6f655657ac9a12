# One memory budget per node

## Problem

All limits were per connection or per volume. One 32 MiB write to each of 30 volumes made 3,872 MiB resident, and 64 connections that then
read no replies 7,384 MiB.

## Design

**Separate pools.** In one pool, payloads that wait for tail memory could use all of it, and two nodes whose tails fill it could not receive each other's puts.
Of the requests from peers, only puts and log copies wait for a pool. They end on the local disk, and fetch a placement table on another lane.

**Fair queueing with a reserve.** First come, first served puts a commit behind 300 writes of 32 MiB. Smallest first starves those writes. A pool orders
reservations by virtual finish time, and keeps a quarter for accounts that hold little, so that stuck volumes cannot stop small ones.

**Unread replies.** Fairness cannot take memory back. Closing the connection would fail a paused virtual machine. Streaming every read in chunks would
end its atomicity. A spill file needs disk space just when that may be missing. Instead, unsent replies are dropped and read again later. The partly sent one keeps
a checksum per 32 KiB, and the connection closes only if that data has changed. A window that restarts at zero bounds the repeated work.

**Half a payload** cannot be produced again. Up to 4 MiB of it is retained without its reservation. A longer one costs the connection after 2 s, if writes wait.

## Wrong guess

Reserving payloads, tails and replies seemed enough. A heap profile then showed 195 MiB in the transport's send queues, which doubled one buffer per peer.
They are now lists of buffers, and a write reserves three copies until it is acknowledged. Together, these changes lowered the peak in a budget of 256 MiB from 526 to 463 MiB, under
1 MiB writes to 30 volumes. The executable, the catalog, index merges and put messages do not shrink with the budget, so that size gets a warning.

## Results

Five processes on tmpfs, all volumes on one node, one run each. The machine had 32 cores and a load average of 50 to 370, so the times are only indicative. The
data was incompressible, but repeated among volumes. A neighbor volume alternated 4 KiB writes and reads.

| Load | Budget | Peak resident MiB | Neighbor, median and maximum ms |
| --- | --- | --- | --- |
| 30 volumes, one 32 MiB write each | 0.1.0 | 3,872 | 13, 373 |
| The same | 1 GiB | 883 | 4, 54 |
| The same | 512 MiB | 426 | 3, 34 |
| 300 volumes, one 32 MiB write each | 1 GiB | 974 | 8, 456 |
| 300 volumes, 1 MiB writes | 1 GiB | 992 | 235, 1,132 |
| 300 volumes, 4 KiB writes at depth 1,000 | 1 GiB | 981 | 58, 1,244 |
| 640 connections to 299 volumes that read no replies | 1 GiB | 950 | 2, 54 |
| 256 connections to one volume with half a payload | 1 GiB | 948 | 1, 13 |

The first load took 6.1 s instead of 2.6 s, because it now waits for destage. Stalled clients on one volume delayed another volume's 32 MiB request by at most 0.2 s
in the default budget. Spread over many volumes, each takes its turn first: 640 stalled readers delayed it by 25 s, and 64 half payloads by 27 s.

## Passing stalled clients

A stalled client looks like any other until it has had its turn. Shorter timeouts would close the connections of slow clients, and always serving the newest request is unfair under ordinary load.
Instead, each detected stall moves the last eight arrivals since the previous one to the front, except those of volumes that have stalled. Three consecutive 32 MiB requests of another volume, one run on a loaded machine:

| Load | Before | After |
| --- | --- | --- |
| 200 stalled readers on 99 volumes | 6.1, 6.5 and 0.05 s | 0.12, 0.14 and 0.11 s |
| Half a payload on each of 32 volumes | 33.5, 0.14 and 0.12 s | 2.0, 2.1 and 2.1 s |

A large request that arrives in the middle of such a burst, or from a volume that has stalled since its attach, still waits for one turn per stalled volume.

## Under a kernel cap

`TestLargeLoadsStayWithinAKernelMemoryCap` ran once in an emulated guest with 8 CPUs: five nodes on one ext4 disk, each in its own cgroup with
`memory.max` of 1.5 GiB and the default budget. No cgroup reached its limit, and nothing was killed.

| Load | Peak resident MiB: writer, largest other node |
| --- | --- |
| 30 volumes, one 32 MiB write each | 943, 285 |
| Then 640 connections to 29 volumes that read no replies, during one verified 32 MiB read | 943, 307 |

In samples every 30 s, the writer's cgroup had at most 23 MiB of page cache and 2 MiB of TCP buffers. Emulation made the 30 writes take about five minutes, so the test's
last load, 300 such writes, was not run. A faster machine may also hold more dirty pages.

## Under a kernel cap

On an 8-core machine with each node in a cgroup of 1.5 GiB, the writers' node peaked at 633 MiB resident after 30 writes of 32 MiB, at 634 MiB after 640 stalled readers,
and at 922 MiB after 300 such writes (one run, all writes with the same content). No node was killed.
