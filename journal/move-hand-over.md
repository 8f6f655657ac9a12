# Handing a volume over

Two catalogs must agree on one owner, while any node, the link or the operator's command may fail at any step.

## Who drives a move

| Option | Objection |
| --- | --- |
| The command does everything | An interruption after the fence leaves the volume unusable until someone runs it again. |
| The source does everything in the background | Ctrl-C during the warm-up would still fence a database 20 s later. |
| The node that receives the command, with a background fallback | Each fence raises the epoch, so two drivers keep invalidating each other. |

The choice is a split at the fence. The command prepares, watches the warm-up and commits. The commit is one transaction; all
later steps belong to the node that membership assigns to the move. The destination polls for a sealed offer and imports it if the
source stalls. The price is that the death of that node delays the cut-over until it is seen as down, a few seconds.

## Decisions that the first sketch lacked

- **Hydration must stamp blocks that are present.** A GC cycle that listed its roots before the import can delete a block that the
  warm-up stored. Hydration therefore reads the generation after the import, and raises every block's stamp to it on three owners.
  A put without payloads does that without sending the block again.
- **Forwarding only to earlier moves is not enough.** After a to b, b to a and a to b, a forwarded pull can return to the shard that
  started it and join its own fetch. A forwarded pull now joins only fetches of its own move. The defect `join-later-move` shows the hang.
- **Snapshots need no pins at the source.** Their records outlive the removed volume and stay GC roots until the release. The
  destination stores its copies under a volume ID that does not exist yet, so one transaction reveals them all.
- **Resuming a walk by position is unsafe across releases,** because another order would skip other blocks. The position is stored
  with a digest of the hashes before it.
- **A restored catalog resurrected moved volumes.** Its volumes now stay blocked until the peers have listed their imports.

## Mistakes

- The first demand read of an unused shard subtracted an allowance from a saturated `time.Duration`, overflowed, and waited for
  ever, with the volume fenced. The warm-up usually used the shard first, so only a few runs with `--warm 0s` hung. One such hang
  was at first put down to a slow machine.
- Replacing the volume manager's ping with the transport's probe looked like removing a duplicate. It was reverted: a node that has
  not joined yet answers probes, but must count as absent for volume commands.
