# Scale

Clusters of 10, 100 and 400 virtual machines ran 10 volumes per node through faults and overload. No promise was violated, and
the 400-node cluster recovered from both overloads. CPU per write does not grow with the cluster. **Commit p99 at 400 nodes is twice that
at 10, and the goal is 1.5 times.** No cluster of 1,000 nodes was run; its [placement table](../placement.md#figures) was computed.
Three clusters at once were run only with an [older version](../scale.md#three-clusters), and one of them did not recover from an overload.

## Method

Machines had one core and 4 GiB; in the larger clusters, the voters and one other node had four cores. The round trip was 1 to 2 ms,
through user-space tunnels on the same core, and processors differed by up to a factor of two. The design load saturates even 10 such
machines, so **the load was 52 writes/s per node**, a quarter of it. Each figure is from one run. Between runs, p99 at 10 nodes ranged from 16 to 25 ms.

```sh
benchmarks/scale/machine.sh NODE METRICS_URL DIR sample &                        # on each machine
benchmarks/scale/machine.sh NODE METRICS_URL DIR bench steady START 40 --rate 52
gzip --keep DIR/metrics.jsonl
benchmarks/scale/summarize.py steady DIR...                                      # over all machines' directories
go run ./benchmarks/scale/probe -write -volume probe -node NODE                  # then without -write on another machine
```

Columns marked † predate two changes: gets now hedge later under overload, and their connections open gradually.

## Steady load

| | 10 nodes | 100 nodes | 10 nodes † | 400 nodes † |
| --- | --- | --- | --- | --- |
| Commit p50, p99, p99.9, ms | 3.9, 19, 52 | 4.0, 17, 39 | 4.2, 24, 62 | 4.2, 47, 672 |
| CPU per write, fixed costs included, ms | 2.2 | 2.2 | 2.4 | 2.3 |
| Resident memory of the median node, MB | 221 | 197 | 330 | 503 |
| Open sockets and files of the median node | 204 | 598 | 257 | 1,993 |
| Put messages; pool syncs per second and node | 6.8; 6.7 | 6.8; 5.2 | 7.0; 6.9 | 22; 6.5 |
| Catalog calls per second; size, MB | 35; 0.6 | 384; 3.8 | 38; 0.6 | 1,577; 36 |
| Cores used by the busiest node | 0.14 | 0.39 | 0.17 | 0.90 |
| Uncached 4 KiB read at depth 1: p50, p99, ms | | 2.9, 8.2 | 2.5, 7.8 | 2.7, 54 |
| Uncached 1 MiB sequential reads at depth 1, MiB/s | | 41 | 55 | 17 |
| Restore of 160 MiB, to the first read, s | | 0.51 | 0.47 | 1.3 |

The first two columns are new clusters. The † columns are a second run on the same volumes, with connections open and caches filled, and lack the results of two machines each.
**In the first run, p99 was 2,081 ms at 400 nodes**, against 16 ms at 10, and CPU per write 3.7 against 2.2 ms: the first scans opened 750 connections
on every node within 20 s. The two changes address that, and were not run at 400 nodes.

A run ends with a read-back that saturates the machines. At 400 nodes it overlapped the last second of most generators; the 120 that started first had a
p99 of 37 ms and a p99.9 of 105 ms. The last three rows were measured between runs, at 400 nodes during the end of that read-back.

A cold start of 400 nodes was healthy after 16 s, and they created and attached 4,000 volumes in 10 s. `cluster status` asks every node: it took 0.2 to 0.5 s,
and 1.6 s with a node down.

## Faults and bursts

For almost six minutes, 21 `varve verify` recorders rescheduled, restored and cloned volumes, and one moved them to and from the 10-node cluster. Each cluster lost two
machines for good. The larger one also ran a collection, and the 30 ms link between the two was cut for 25 s; the machine that moved volumes
had a node of each cluster and was outside the cut. All nodes then took ten times the load for one second in ten.

| | 10 nodes † | 100 nodes † | 400 nodes † |
| --- | --- | --- | --- |
| Commit p50, p99, p99.9 over the 90 s with the faults, ms | 5.3, 67, 130 | 4.3, 37, 138 | 4.3, 36, 99 |
| The same for the median busy volume with a lost log member | 4.9, 56, 75 | 4.2, 23, 54 | 4.2, 33, 65 |
| The same for the median busy volume without one | 6.0, 66, 89 | 4.3, 26, 58 | 4.2, 30, 62 |
| Volumes with a lost log member; their longest commit, ms | 58; 386 | 49; 162 | 171; 464 |
| Commit p50, p99, p99.9 over 20 s with bursts, ms | 8, 156, 222 | 11, 228, 408 | 27, 459, 1,032 |
| Losses to a healthy status, with the 30 s down timeout, s | | 39 | 54 |
| `cluster gc` under load, s; size of the pool, GB | | 16; 13 | 99, restarted by the losses; 125 |
| Move, from the command to the first write: median, longest, s | | 1.5, 11 | 2.0, 19 |
| Checks of `varve verify`; violations | | 267,186; 0 | 220,307; 0 |

A busy volume had at least 200 commits. At 400 nodes, the bursts were not simultaneous, and some overlapped a read-back. The checks
include the overloads below and every recorder's final read-back. They assumed clocks within 200 ms; the largest measured offset was 183 ms.

## Overload

| 400 nodes † | Result |
| --- | --- |
| Ten times the load for 35 s | Healthy 29 s after the load ended |
| All generators read their volumes back at once | The reads took up to 100 s, and a recorder's write 56 s. Healthy 26 s after the last read. |

Every status found the catalog available. In the whole run its leader never changed, and two running nodes counted as down.
With the two changes, such a read-back takes 5 s instead of 33 s at 100 nodes.

## Many volumes

Ten node processes shared 16 cores with other jobs (load average 250 to 360), with data on tmpfs.

```sh
varve bench --volumes 4000 --size 4MiB --shapes random --rate 2080 --prefill=false --warmup 25s --duration 30s --keep
go run ./benchmarks/scale/week
```

| Attached volumes | 4,000 | 10,000 |
| --- | --- | --- |
| Create and attach all, s | 21 | 62 |
| Commit p50, p99, p99.9, ms | 1.8, 9.6, 20 | 2.2, 12, 19 |
| Publishes per second; catalog size, MB | 140; 14 | 250; 27 |
| `cluster status`; `volume list`; `cluster gc`, s | 0.2; 0.6; 4.1 | 0.3; 1.8; 5.6 |

The second command sent a week's requests for 4,000 volumes in 206 s: 28,000 reschedules, 28,000 retained snapshots, and 1,400 each of restores, creates and deletes.
The catalog grew to 50 MB. It omits the week's 121 million publishes, which replace records; old revisions are kept for a minute at most.

After 168 backups of 4,000 volumes and 28,000 snapshots, the catalog held 700,000 retained roots in 135 MB. Listing all roots took 1.5 s, listing the snapshots 0.14 s,
and the longest copy of the catalog 1.7 s. That is one run of `go test ./internal/cluster/voter -run '^$' -bench FleetCatalog -benchtime 3x`, with one voter on tmpfs and 32 shared cores (load average above 120).

## Repair and garbage collection

| Measure | Setup | Result |
| --- | --- | --- |
| Repair of one partition into one node | Two-core virtual machines, a 4 GiB partition, empty page caches, 52 writes/s | 30 MB/s |
| `cluster gc`, idle | Five processes of two threads on the shared machine, tmpfs, 5.1 million copies per node, almost no garbage | 8.5 to 8.9 s in three runs |
| The same at 208 writes/s per node | | 22 s |

[Sizing](../../docs/sizing.md) extrapolates these.
