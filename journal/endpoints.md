# Following the membership

## Problem

Configurations, join files and peers named the five first voters for good. Once those were retired, the cluster was healthy and unreachable.

## Clients

Every call already follows a ping, so the ping returns up to 16 addresses and the catalog ID. That adds no round trip.

| Where to remember them | Result |
| --- | --- |
| In `config.yaml` | Rejected. A Secret is read-only, 0.1.0 refuses unknown fields, and every command would race to rewrite the only authority key. |
| Always in the user's cache directory | Rejected. Services often have none, and each deleted local cluster would leave a file. |
| Beside the configuration, else in that directory | Chosen |

Configured addresses are tried first, because a client behind a load balancer may reach no advertised one. For the same reason an answer through an alias
never warns of an outdated file.

Always refusing another catalog would lock the command line out of a cluster that was wiped and started again, and of the status of voters that booted
without their disks. Always accepting it would create volumes in reimaged machines during a partition. The command line accepts it, with a warning, only if no
known address is left at which its own catalog could be. The CSI driver has nobody who reads a warning, and refuses.

## Peers

A peer is asked to replace the gateways that have left it. Giving it the whole membership as a fallback was rejected: during an outage of a proxy or
tunnel, traffic would take a route that the operator had excluded. The list keeps its length and its field, so the stored format is unchanged.

## Power loss

Starting without a missing machine after a timeout was rejected, because two older disks and one missing one can hide a commit. Naming only the awaited
nodes would take two rounds, since log recoveries start after the catalog. The status names all missing nodes in one command, if there are at most two.

## Maintenance

A limit of one node would forbid a rack's reboot, although zones make it safe. The rule is per partition: a node is not postponed while a second owner or
former holder is down. Spares do not count, as in the urgency of repairs, because an owner's zone may hold one. The end time has its own record, which survives a registration.
