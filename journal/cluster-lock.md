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

## A second reader's attempts

Two local clusters, both locked for an hour, with only the administrator's commands. Most volumes had a retention of 5 s, so that a lost hold would show at once.
Rows marked "read" were judged from the code and not run.

| Attempt | Result |
| --- | --- |
| Purge, expire, salvage, shorter retention, release of a hold, `snapshot delete`, `release-backups`, shorter delay | Refused (`TestAdministratorDestroysNoLockedHistory`) |
| `cluster backup --keep 5s` | **Released every backup older than the delay at once.** Fixed. |
| `node remove --destroyed` of three nodes during a cold start | **Marked all three.** Fixed. |
| `volume resize` to 4 KiB; create or clone onto the name; a snapshot of the same name | Refused, or unchanged |
| Delete a held volume, wait four retentions, collect | Undeleted, and the held instant was readable |
| Move a held volume away, wait, collect | The kept copy had the hold, the instant and the snapshot |
| Move away and back; switch over, then `standby delete` on both sides | Each cluster kept its copy and snapshots. Dropping a standby was refused. |
| `volume move --abort` on both sides, `cluster unpair` with and without `--destroyed`, during a hydration | Refused, or no effect |
| `unpair --destroyed` of a source that only does not answer, once the volume has expired (read, then tested) | **Removed the volume from the backups.** Fixed. With a volume or snapshot left, it needs a purge. |
| A schedule named like a snapshot, with `--keep-count 1` every 5 s (read) | A snapshot keeps its own expiry, and needs its age as well as the count |
| Drain three dead nodes instead of declaring them destroyed | All three drains wait for the blocks |
| `cluster claim --all`, `cluster create` | No effect |
| `cluster restore`, `cluster salvage` (read) | They need root on the voters, which the lock does not cover |
