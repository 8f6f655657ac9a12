# Catalog failover, retries and liveness

## Problem

A forced attach has 2 s, including a 0.5 s read lease, even when the catalog's leader died with the writer. By its source,
etcd waits 5 s plus two election timeouts for a proposal that was forwarded to a dead leader, and gRPC's keepalive notices
a paused server after 10 s at the earliest.

## Failover

Hedging each request across voters was the first design. It was dropped unbuilt, because a slow disk would multiply the writes of
1,000 nodes exactly when the catalog is overloaded. Instead a call that takes 150 ms starts one hedged *read* per node. If
another voter answers first, all calls and watches move to it. Voters also cancel pending requests when the leader changes.

`BenchmarkRecovery`: fault to next commit, 15 runs each, five processes on one shared 32-core machine (load average 16 to 30).

| Fault | Mean | Maximum |
| --- | --- | --- |
| Two followers killed | 8 ms | 21 ms |
| Two followers paused | 111 ms | 393 ms |
| Leader and a follower killed | 713 ms | 923 ms |
| Leader and a follower paused | 715 ms | 962 ms |

The last two rows are mostly the election timeout, which is random between 0.5 and 1 s.

Partitions were tried by hand, with nftables dropping all packets of two voters. The next commit took at most 0.94 s, and
the nodes counted as down after 3.1 to 4.8 s, except when a cut followed the previous heal at once. The quorum then needs
the voters that were just cut off, and commits took up to 3.3 s, probably from TCP's retransmission backoff. Lowering
`TCP_USER_TIMEOUT` on accepted peer connections from 5 s to 1 s reduced the cuts over one second from 7 of 24 to 4 of 24, and
the maximum to 2.3 s. etcd offers no hook for the connections that it dials.

## Retries

Failover repeats requests whose outcome is unknown. Each value carries its transaction's nonce, and a failed comparison returns
the current values, so a client recognizes its own commit with no extra round trip.

Comparing revisions alone is not enough. A paused voter can propose an old "create if absent" after the key was created and
deleted, which would revive a pin on collected blocks. Each deletion therefore writes one of 1,024 markers, and a creation
requires that its marker is no newer than a revision seen beforehand.

## Size and rate

`BenchmarkPublish` (128 writers, load average up to 50) commits 7,300 to 8,300 volume updates per second. With 30 s of
history the database stopped growing at 276 MiB, after about 70 s of a 108 s run. A week is extrapolated from that plateau.

## Liveness

Heartbeats go to the leader's memory, and touch no disk and no log. A heartbeat key would cost 1,333 commits a second at
1,000 nodes. A new leader gives every node a whole timeout, so a catalog outage marks nobody as down. The first design used
etcd's leases: 1,000 of them cost the leader 0.52 cores, but their expiries [caused more expiries](overload.md).

## Idle cost

By an execution trace, Raft's heartbeats and ticks cause most wake-ups of an idle voter. Each row has two series of 20
leader kills, on a machine with a load average of 30 to 40. CPU is from one run of 20 s.

| Tick, and ticks per election timeout | Follower; leader, % of a core | Mean time to the next commit, ms |
| --- | --- | --- |
| 50 ms, 10 | 4.8 to 5.9; 7.9 | 718, 779 |
| 100 ms, 6 | 3.7 to 4.4; 5.7 | 831, 857 |
| 100 ms, 5 (chosen) | not measured; the same messages | 719, 747 |

A longer tick would delay failover. Committing the database every 30 s instead of every 100 ms reduced a voter's catalog syncs in
30 s from 20 to 10 when idle, and from 194 to 103 at 500 writes/s. The idle commit that remains is the retention clock's, every 5 s.

## Slow disks

When about 200 node processes shared one disk, catalogs had no leader or no commits for minutes. To reproduce that, a running
five-node cluster on tmpfs got `strace -f -e inject=fdatasync,fsync:delay_exit=...` on every node. A restarted node had no delay.
The machine was shared (load average up to 380), and each cell has one or two runs, so only the thresholds are meaningful.

| Sync delay | Create (20 s timeout) | Attach (40 s) | Create after the leader is killed (25 s) |
| --- | --- | --- | --- |
| 1 ms | 0.1 s | 0.2 s | 0.7 s |
| 200 ms | 1.9 s | 2.1 s | not run |
| 400 ms | 7.3 s, 9.1 s | 2.3 s, 3.1 s | 11.1 s |
| 700 ms | timeout, timeout | timeout, timeout | timeout; the term rose by 3 |
| 1.2 s | 12.5 s, timeout | timeout, 13.8 s | timeout; no new term was committed |
| 2.5 s | timeout | timeout | not run |

The causes came from the logs and the source. The supervisor was a wrong guess: it never restarts a member for being slow.

| Cause | Change |
| --- | --- |
| A follower syncs its vote before it replies, and a candidate discards votes after 0.5 to 1 s. | The tick interval doubles while terms repeat. |
| etcd commits its database every 100 ms, and blocks reads for both syncs. | It commits every 30 s or 1,000 operations, and when the members change, because a cold start reads those from it. |
| The barrier of a rejoining voter had 1 s and the first byte of its copy 3 s, but the leader syncs three times first. | The barrier lasts as long as the leadership, and the wait for the copy doubles. |
| A lease expired before its record was committed, and each expiry forced a database commit. | [No leases](overload.md) |
| One ping that reported "not ready" moved an API call. | The tolerance grows with the duration of the call. |

etcd has no API for the tick interval. A restart with another one would cost about ten syncs, so the voter reaches the
ticker by reflection; every voter test fails if an upgrade renames it. Deriving the timeout from the local sync latency was rejected, because a
voter with a fast disk would keep interrupting the elections of the slow ones. The first backoff also counted most elections after real
crashes, which raised the mean of repeated leader kills from 0.7 to 1.7 s. Each restart now cancels one election.

`benchmarks/overload/slow-sync.sh`, in seconds, with a timeout of 60 s:

| Sync delay | Create | Attach | Create after the leader is killed | That voter is ready again |
| --- | --- | --- | --- | --- |
| 400 ms | 3.7, 3.7, 4.2 | 4.8, 3.7, 3.7 | 6.0, 9.1, 8.0 | 6.6, 5.6, 5.3 |
| 700 ms | 7.9, 7.9, 6.5 | 6.5, 6.5, 8.1 | 20.7, 8.0, 10.7 | 10.9, 13.4, 9.6 |
| 1.2 s | 11.3, 20.7, 11.4 | 10.5, 33.1, 37.7 | 14.9, 21.1, 20.1 | 24.0, 21.0, 20.1 |
| 1.2 s, all changes but with leases | 10.9 | timeout | 20.8 | timeout |
| 2.5 s | 23.0, 32.8 | timeout, timeout | timeout, timeout | timeout, timeout |

At 2.5 s, three syncs exceed etcd's fixed limit of 6 s for a proposal. Once that delay was removed, the next create took 0.15 s.
