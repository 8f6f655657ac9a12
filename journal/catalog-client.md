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
