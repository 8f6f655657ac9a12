# Client-only nodes

## Problem

Only a machine with a node can attach a volume, and every node stored data: even `--capacity 1Mi` left other volumes' logs on it.
An autoscaler that ended such a machine started a repair, and three at once could lose writes.

## Options

| Option | Result |
| --- | --- |
| A gateway: the machine speaks NBD over the network to a storage node | One more round trip for each request, and a failover protocol between gateways. Not built. |
| A separate process type without stores | Every handler of the node would need a case for missing parts. Not built. |
| A flag that each user of the membership checks | 45 calls list, count or select nodes. One that forgets the flag puts data on a machine that may vanish. |
| **A flag that the membership applies** | Chosen. `ListNodes`, `CountNodes` and `SelectOwner` return only storage nodes, and five callers ask for all. Forgetting it leaves a client out, which is safe. |

The status does the same with `client_nodes`, so the guard, the alerts and scripts that read `nodes` need no change.

## What assumed that every node stores

All were found by reading the callers:

- The space ledger answers only after a majority of the nodes has reported a disk. With more clients than storage nodes, no write would have got space.
- A node that is not on the ring of log members started at its first position, so all clients would have shared five members.
- More than four late heartbeats extend the liveness timeout to as much as 30 s. Twenty ended clients would have delayed the detection of a failed storage node.
- A broken link is attributed to the end with more of them. A firewall in front of a pool of clients would have blamed the storage nodes.
- Each removal left a record, and each return requested an erasure of the whole cluster.
- A restarted node asks all others for their late puts. Clients put blocks too, so they take part in that.

## Left out

A disk cache would be useful on a client with a local disk, but a purge could not erase it on a machine that has left.
The node still opens an empty block store and log, which cost about 2 MiB.
