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

Each node renews one etcd lease, which touches no disk and no log. A heartbeat key would cost 1,333 commits a second at
1,000 nodes. A new leader extends all leases, so a catalog outage marks nobody as down. In `BenchmarkThousandLeases`,
1,000 clients renewed for 24 s: no lease expired, and the leader used 0.52 cores. That run had no watches.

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

The causes below come from the logs and the source. None is fixed.

1. **Elections.** A follower syncs its vote before it replies, and a candidate discards votes after 0.5 to 1 s, so a sync above
   1 s allows no election. etcd fixes that timeout at start, so a backoff must restart the member on its own log.
2. **Database commits.** etcd commits bbolt every 100 ms, and blocks reads for both syncs. Probes then time out, and clients
   fail over, which cancels their calls.
3. **Rejoining.** The barrier has 1 s, and the first byte of the copy has 3 s, but the leader syncs at least three times first.
4. **Liveness.** A new lease is not renewed until its record is committed, so a transaction above 3 s repeats without end.
5. **API failover.** One ping that reports "not ready" moves a call, and all nodes report that intermittently.

The supervisor was a wrong guess: it never restarts a member for being slow. Two changes were tried:

| Change | Result |
| --- | --- |
| Backoff for 3 and 5, and renewal during the transaction for 4 | At 700 ms, 2 of 2 creates, 1 of 2 attaches and 0 of 2 leader failovers finished. At 1.2 s, a follower got its copy within 40 s in 1 of 2 runs, against 0 of 2. |
| The same, and `BackendBatchInterval` of 5 s for 2 | At 700 ms, 2 of 2 creates (8 s), 2 of 2 attaches (7 s, 13 s) and 1 of 2 leader failovers finished. At 1.2 s, none did in one run. |

Neither was adopted. The first had no clean run of the voter and node tests. The second also lets the member list that a cold
start reads from the database be older, which needs a safety review. Neither removes the election limit.
