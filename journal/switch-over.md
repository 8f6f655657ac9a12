# A switch-over is a move that advances the standby first

## Problem

A move to the cluster of a standby worked, but as any move: the last writes were pulled on demand, the hydration walked the whole volume,
the space check counted it twice, and the standby stayed behind as `stopped`. The volume then had no copy.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| When the last writes cross | After the import, by hydration; before it | Before, as one more head of the standby. That is the only way to have no remote read, and it runs the extension check. The source sends heads until one takes under 400 ms, so that the pause has only those writes. |
| The standby fails to take them | Abort; wait; import anyway | Import after 5 s, as an ordinary move, and keep the standby. A move must not depend on a healthy standby. |
| What protects the history afterwards | Always keep the standby for its retention; drop it if the check passes | Drop it, because keeping it doubles the history for a week. The record can shorten history without touching the root: a retention of 1 s, a deletion time in the past, a retention gap that overflows. Those keep the standby too. |
| Hydration | Walk everything, which finds all blocks present; skip the root | Skip. A walk of 2 TB takes minutes, and until its end `cluster unpair --destroyed` would demand that the complete volume be purged. A block that the standby's cluster had lost is then not pulled, but the former source keeps it. |
| The reverse standby | A command creates it; the two transactions of the move do | The transactions. The source's sealed root becomes the head, so nothing is copied and there is no instant without two copies. |
| An older standby has the name | Refuse; delete it; keep it as a guard | A guard, unless it was promoted to the departing volume. Otherwise a forged switch-over and a move back would erase it. |
| A protected volume moves to a third cluster | Stop the standby; refuse | Refuse. A forced promotion could never fence it there. |

## What the simulation found

Scenario `standby`, in its first 40 seeds. None gave two owners or a wrong read. Each left a fenced source with nothing to promote.

- A promoted standby in the backup kept the replay from creating its successor.
- A promotion could fence the source before the standby's own record was saved.
- The replay of an ended standby made the restored source drop the grant of its superseded volume.
- A replayed arrival has a new ID, so the grant of an interrupted promotion named no volume. The source now answers from its record of the fence.
- The reverse standby could not follow until the hydration had ended, so a promotion just after a switch-over lost writes of a running source.
- `sync.OnceValues` around a call to the peer stopped virtual time, as once before.

Writing the model found two more: a replayed import created no grant, and a restored standby of a superseded lineage could be promoted.

A later seed found a restore that never ended. The record of a deleted standby counts as expired, so no node repaired it, and its last copies had
bad sectors. Such records now have their own stage, and a restore omits one that no node can read. Promotions and fences still block it.

## Measurements

`go run ./benchmarks/moves FLAGS`: two clusters of five nodes in memory, and a link of 30 ms and 500 Mb/s. All shared four cores of a machine whose
load average was 100 to 950, so these are upper bounds. No run on an idle machine was made.

| Flags | Measured | Runs, s | Goal, s |
| --- | --- | --- | --- |
| `-standby -size 256MiB -hot 32MiB -readers 2` | Last write at the source to the first at the destination | 0.43, 0.42, 0.51, 0.34 | 1 |
| `-promote killed` | Command to the first write | 1.11, 1.14, 1.10; 3.13 before the probe of 1 s | 2 |
| `-promote running` | The same | 0.47, 0.92, 0.59; 1.53 while it waited for the next poll | 2 |
| `-promote killed -volumes 1500` | Command to a write on every volume | 16.5 | |
| `-promote killed -volumes 4000` | The same | **64**, of which 38 in the command | 30 |

Between 23 and 64 KB crossed the link in the seconds after a switch-over of 256 MiB, including the polls of the reversed standby.
No larger volume was switched over.
The large promotions were bound by the four cores. A profile showed no hot spot: mostly catalog calls, and 10% in
TLS handshakes with the killed source. A later profile on four shared cores had 55 to 60 ms of CPU and 18 to 19 catalog calls for each volume,
after concurrent gets had begun to share calls. It was as flat: 13% applied transactions on the five voters, and 9% still dialed the killed source, once for each follower and attempt.
The followers of a node now share one probe. Transactions are not batched, since that could gain at most a quarter. [Separate machines](move-at-ten-gigabits.md) have the time.
