# Cluster version 3 refuses nodes of version 1

**Problem.** About 900 lines only let release 0.1.0 run beside later ones: a second connection check, pauses of collection and handoff,
writers of old formats, and fallbacks in the clients. Worse, several simple fixes had been rejected because such a node drops unknown
catalog fields. Its stored data must still open.

| Option | Result |
| --- | --- |
| Require an upgrade through 0.2.0 | The least code, but the data of 0.1.0 would need a second binary, and the recount would stay anyway for clusters in the middle of it. |
| An offline conversion command | It would have to rewrite five etcd replicas consistently, and duplicate the rise and the recount. |
| Exit if a node of version 1 is up | After a crash of all nodes, their liveness records still say so. The fixture of 0.1.0 is such a cluster. |
| **Register, and then wait for the rise** | One wait in the node's start. Chosen. |

The voters, the membership and `node remove --destroyed` run before that wait, and everything that stores or serves data runs after it.
So no other code sees version 1, and its gates are deleted instead of being kept as unreachable branches. A running node of 0.1.0 has no
handshake, so no connection with it carries a request, and the rise stops it.

**Kept.** The readers of old formats, the recount, the search for misdirected log members, and the wait for the liveness record of a crashed
process of 0.1.0. They repair or read what that release left behind.

**Tests that changed.** Those of moves, sector sizes and expiry between mixed releases are deleted with those states. The two tests of the damage from swapped
addresses now stop all nodes before the upgrade. A test of the oldest backup's time had passed only because its catalog had version 1: at later
versions, a backup whose roots a newer one also has no longer counts.
