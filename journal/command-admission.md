# Admission of simultaneous commands

## Problem

At 400 nodes, 4,000 simultaneous `volume attach` processes [cost the catalog its leader](fleet-fan-out.md#simultaneous-commands) until they timed out.

`benchmarks/scale/events --nodes 5 --volumes 400 --sizes 0.001 --events commands,commands --probe-rate 50` reproduces that. Each of 4,000 commands has its own client.
All five nodes shared two cores, a tenth of what those voters had, and the clients had three others. The machine's load average was 200 to 600, so counts mean more than times.

## Cause

The guess was that each client's pings, 25 ms apart, each make a linearizable read. **That was wrong:** concurrent pings already share one read, and 158,000 requests made 7,100 catalog calls.

A voter's profile had 44% of its time in TLS handshakes, about a third in gRPC's handling of connections and pings, and 2% in the attaches. A client that gets no answer within 25 ms tries the next endpoint,
so every voter got all 4,000 handshakes, of 1.1 ms each. It ran up to 4,096 at once. Go's run queues have no priorities, so Raft's heartbeats and the commits waited behind seconds of them.
After the election every ping said "not ready", which made every client search all endpoints again.

## Changes

Both are in the server, so they also hold for older clients and for programs that use the API.

- **A node completes 100 handshakes of the API a second,** after a burst of 64. The others wait before their key exchange, and are dropped if their client closes the connection. Those of other services never wait.
- **It runs 128 changes and 128 reads at once.** A request stops counting after 5 s, so blocked volumes cannot stop the others. Pings, `node remove` and the creation of a catalog never wait.

| 4,000 clients; runs in this order | Elections | Commit p50; p99, ms | Requests, with pings | Peak memory of a node, MiB | Seconds |
| --- | --- | --- | --- | --- | --- |
| Before | 3 | 63; 5,702 | 139,000 | 764 | 36 |
| Both changes | 0 | 8; 606 | 52,000 | 480 | 24 |
| Only the limit on handshakes | 1 | 24; 1,311 | 88,000 | 573 | 36 |
| Before | 4 | 78; 8,716 | 206,000 | 793 | 43 |
| Both changes | 0 | 14; 502 | 51,000 | 486 | 23 |

No command failed. Four earlier runs of the old code had 4 to 6 elections each. Of eight with both changes, five had none and **three had one or two**:
five nodes' admitted handshakes and requests still fill these two cores. This was not repeated on separate machines.

The limit on requests by itself: 4,000 attaches of different volumes through few clients, whose handshakes stay within about the burst. Each cell is one run, and none had an election.

| Clients | Commit p50; p99 before, ms | After | Catalog failovers before; after | Seconds before; after |
| --- | --- | --- | --- | --- |
| 80 | 17; 350 | 6; 118 | 3; 0 | 20; 17 |
| 1 | 12; 141 | 5; 69 | 0; 0 | 17; 17 |

The cost is that one node serves at most 100 command processes a second. A client that has cached the cluster's endpoints tries up to 16 nodes.

## Rejected

| Design | Why |
| --- | --- |
| Hedges after 25, 25, 200, 1,600 and 2,000 ms | Built. A wait of several seconds still reaches all endpoints: 36,000 to 76,000 connections against 29,000 to 36,000, on starved clients. It would delay failover. |
| Handshakes in order of arrival | By reasoning: a client is at the same position on every voter, so all five would complete its handshake. In random order the first ends the command, and the others are dropped. |
| Refusing instead of waiting | By reasoning: gRPC reconnects within a second, and each attempt costs both ends more than a sleeping goroutine. It remains beyond 4,096 waiting handshakes. |
| Fewer pings per waiting call | They are most of the requests, but caused no election once the handshakes were bounded. |

When other work took most of the clients' cores, up to 98% of the commands timed out with the old server and 74% with the new, and no voter had an election. Those runs measured the clients, and are not in the tables.
