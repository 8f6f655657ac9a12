# Overload of the control plane

## Problem

In a 400-node cluster of starved machines, liveness leases expired by the thousand, and the cluster stayed unavailable after
the load had ended ([scale.md](scale.md)).

`taskset -c CORES benchmarks/overload/run.sh` reproduces that with 60 nodes and 16,384 partitions on four cores and tmpfs. For 60 s, one
generator per node requests 20 volumes and 400 writes/s, far more than the cores can serve. Other jobs shared those cores (load average up to 250),
so only large differences mean anything.

## Feedback loops

They were found by reading this code and etcd's.

| Loop | Change |
| --- | --- |
| etcd commits its database for each revoked lease: two syncs in the apply loop. A forwarded renewal waits for that loop, so expiries cause expiries. A repeated grant leaves one more lease to revoke. | No leases. Followers relay heartbeats in batches, and the leader tracks them in memory. |
| A node that counts as down starts recoveries, segment switches and comparisons, and after 30 s a new table. | The timeout grows when more than four nodes are late. It counts the leader's checks, so a stalled leader expires nobody. |
| Members slower than 1 s make a writer switch segments, which discards the acknowledgements in flight. | The member timeout doubles. With 1.5 s of delay to all peers, 100 writes caused 99 switches, and now cause fewer than 25. |
| A slow call starts probes and then a failover, which cancels all calls and watches. | Probes and hedges follow the mean latency. |
| To resume a watch, etcd decodes every later change of any key, under the lock that commits need. | An interrupted watch lists again. |
| A call that needs more than 5 s is repeated without end. Under the race detector, a 5 MiB commit never finished. | The limit is a minute. |
| Each API call pings four times a second, and moves when one catalog read takes 500 ms. | Pings and failovers back off, and a node whose recent calls were slow stays ready for up to 5 s. |
| Each membership event rebuilds the snapshot and wakes all its users. | Events merge, to ten snapshots a second at 400 nodes. An unchanged snapshot is not published. |
| The first table has a fraction of the nodes, and the second reassigns nearly everything. | It waits until no node has joined for 50 ms per node, at most 3 s. |

## Results

| Version | Expiries | Recoveries | Segments | Tables | Raft term | Healthy after the load, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before, two runs | 120, 132 | 1,032, 1,442 | 13,034, 14,274 | 9, 6 | 21, 18 | not within 120 |
| Leases with a grace period, one run | 77 | 32 | 5,466 | 7 | 8 | 96 |
| Heartbeats, three runs | 0 | 0 | 2,813, 2,684, 2,247 | 1 | 6, 4, 6 | 15, 1, 11 |
| The same without the growing liveness timeout, one run | 0 | 0 | 2,722 | 1 | 8 | 9 |
| The same without the member timeout's backoff, one run | 0 | 0 | 3,334 | 1 | 8 | 17 |
| Heartbeats with 100 nodes, one run | 0 | 0 | 2,508 | 1 | 5 | 1 |

A third run of the old version collapsed in its cold start, with no load: 191 expiries, 22 tables, and not healthy within 120 s.
The runs with 60 nodes precede the longer call limit, and all precede the change of readiness.

The first design kept etcd's leases. Each node delayed its own verdict when many had expired, and took a longer lease. It
prevented most recoveries, but even 15 s leases expired, and the views of the nodes differed. Its slow-disk run showed the cost of a revocation.

The growing timeout gained nothing by itself here, probably because the leader starves together with the nodes. It is for voters that
have processors to spare while the others have none, which only a simulated-time test covers. The other changes were not measured apart.
Skipping comparisons after an expiry without a restart, and a limit on recoveries, were not built: no false expiry was left to trigger either.

## Costs

- Five or more nodes that fail together count as down after 5 to 30 s. Writes do not wait for that verdict.
- None for two killed nodes: they counted as down after 2.6 to 3.1 s, and before after 2.4 to 3.4 s (16 kills each).
- A new five-node cluster starts 250 ms later.

## Two test failures under load

`TestAttachCyclesLeakNothing` once found 85 more goroutines on two of five nodes. A voter runs 36 for each catalog client, 33 of them
for watches. After each node was paused twice, those two nodes had 117 more and the other three had 99 fewer. Omitting the 33 would
hide a leaked watch, so the test sums them over all voters.

`TestFullPoolRefusesWritesAndKeepsHistory` failed once at a load average near 250. The client left a slow node during a
collection, and the test sums the reports of the collections, so it missed what the canceled one had deleted. That led to the change of readiness.
That made the failover rarer, but any
failover still canceled a cycle that can take hours. The coordinator now runs a cycle per request ID, and a repeated attempt joins it.
