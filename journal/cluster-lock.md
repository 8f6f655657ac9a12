# A lock is a field of the retention clock

## Problem

With an administrator's credential, seven commands erased a held, snapshotted and backed-up volume in 3.4 s. A hold does not help: the same credential releases it.

## Options

| Option | For | Against |
| --- | --- | --- |
| Refuse methods in the API's interceptor | One table | A request that passed the check commits after the lock. It cannot tell a shorter retention from a longer one, and misses the release of a move, which the peer requests. |
| A record of its own with an unlock time | Rarely written, so it could be watched | A step of the clocks or an outage would end the delay before anybody saw the alert. |
| A field of `retention/current`, read in each destructive transaction (chosen) | The record has the gaps, and those transactions already read it for the hold | It is rewritten at every maintenance scan, so nodes cannot watch it. |

Only the last was built, and nothing was timed. The table survives as a test that fails for a method without a decision.

## Decisions within it

- **Releasing a hold is refused.** A hold often keeps the only good instant beyond the retention. The cost is that a mistaken hold lasts until the unlock.
- **Backups and snapshots of the CSI role still rotate, one delay after the request.** Refusing that would fill the pool of every cluster with a daily backup or a snapshot schedule.
  So neither goes sooner than after an unlock, but without its alert. The first version counted the delay of a backup from its creation, so one request released every older backup at once.
  The requests are in the lock's record and not in the backup's, because backups of cluster version 1 have no record of their own, and because a new lock then cancels them as it does an unlock.
- **A move away keeps a copy** instead of being refused, with the mechanism of the `paired` role. The source decides at the release, not at the start, so a lock covers the moves that are already open.
  Pairing then needs no rule.
- **Salvage is refused altogether.** It drops the readable records after a lost one, and a node that is wrongly declared destroyed makes a record look lost.
- **A node can be declared destroyed while at most two holders of data are missing.** Counting all nodes that are down would block every replacement once three old machines were listed.
  The first version checked that in the request, without a quorum against the lock that the process had last polled. A restarted node knew none. A copy of the lock on each disk
  would have been worse: a restarted node sees all nodes as down, so it would have refused the declaration that a cold start needs. A declaration has two effects, and only the second risks data:
  the voters stop waiting for the replica, and the node's record changes. The second needs a quorum anyway, so the check is now in its transaction, and the polling is gone.
  That also ended a race in which three concurrent requests for nodes that had just died each counted one missing node.
