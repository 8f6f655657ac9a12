# Instants whose writes may be missing

## Problem

After a catalog restore, `volume restore --to` an instant one second before the backup succeeded without a flushed write. An instant after
the last publish was answered from the published root whenever the record had no log, and the backup had dropped the log.

A search for other places where a record loses writes found four more:

- `cluster unpair --destroyed` returned a volume in its state at the cut-over, although the destination had written to it.
- A source that had not yet learned the outcome of a move answered for the present.
- A salvaged replica can lack the commit of a segment or a publish.
- A clock step that was recorded only for the whole cluster did not move with a volume.

All commands select an instant in one function, so each case only has to record or derive a range.

## How much to refuse

| Option | Outcome |
| --- | --- |
| Everything from the last publish to the restore | Right, but one volume that was idle for days makes a group restore fail for all those days. It remains the rule for backups of 0.1.0, which do not show whether a log was dropped. |
| Infer from the attachment index of an old backup that a volume had no log | Wrong: a fenced volume on a full pool is detached and has a log. |
| Publish all logs first, and raise `PublishedTime` in the copy to the start of the backup | Chosen. The backup also gains the writes. |

A salvaged log returns the first writes of the range, and those are a true prefix. The publish that contains them moves the start of the range.
The first idea, to shrink any range that starts right after `PublishedTime`, would also have erased a clock step merged into it, and would
have counted the writes of the new epoch. `LostTail` therefore names the range and the epoch, and any overlap clears it. If 0.1.0 drops the field,
more is refused.

An attached, idle volume of a salvaged replica is refused from its last write on. An empty log looks the same whether nothing was written or the
members freed it after a publish that the replica missed.

The range first ended when the voters staged the backup. On 12 nodes, a writer that was left running then acknowledged a flushed write, and a restore
to a later instant succeeded without it. Keeping it open for 10 minutes or until the first fence was wrong too: a writer can stay cut off
with its log quorum for longer, and a failover fences on a timer. No field marks an open range: the volume's epoch equals its end in milliseconds.

| End of the range | Outcome |
| --- | --- |
| Only when every node is up or destroyed | One dead node would cost the whole history of every attached volume since the restore. |
| **That, or a fence while fewer than three nodes are down** | Chosen. A member drops unlisted segments when it sees the restore, so the others are no quorum. Any other fence raises the epoch to the present, which keeps the range open. |

Not covered: nodes that joined after the backup and stay cut off, because the restored catalog cannot count them; and the time between a running
node's registration and its sweep.
