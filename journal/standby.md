# A standby follows published roots

## Problem

A lost cluster lost all its data, because `cluster backup` holds only the catalog. An administrator's credential could erase a held,
snapshotted and backed-up volume. Both need a copy under another authority.

## Options

| Option | For | Against |
| --- | --- | --- |
| Ship log records | A lag below a second | A writer that accepts foreign stamps, a second path for catch-up, replay of restores and expiries, and other index pages than the source's |
| Follow published roots (chosen) | An equal root proves equal history. Moves already pull by hash. | A lag of a few seconds |

Only the second was built.

## Decisions within it

- **The request for a head is a barrier**, the same as for a clone of the present. The alternative, a shorter batch age and a watermark kept by the writer, would let
  a burst defer destage, but needs new state in the data path. The barrier needed none, and also covers detached volumes and dead writers. [Its cost](standby-pacing.md) was measured later.
- **The source creates the standby over the link.** A command that called both clusters would need two credentials. The call adds only an empty record, and takes no local ID from the peer:
  a first draft derived pin IDs from the standby's ID, which would have let a peer overwrite any pin.
- **The first state of an instant wins.** With one guard for each refused head, a shorter retention at the source would use all 16 guards in 16 trims.
  So instants that a guard has are no longer protected in the head, and a clone prefers the oldest copy.
- **The check starts at the new horizon, not at the first protected instant.** The first design compared states only from the protected instant on. A forged root passes that with
  an empty origin and a plain checkpoint of the true state: every instant reads correctly, but a walk retains no block that only a checkpoint names, so the next collection deletes the data.
  The live state is compared separately, because readers of the newest instants do not use the timeline.
- **A visited subtree is identified by its whole reference.** By hash alone, a second reference with other totals passed validation, and could fail a later walk and so every collection.
- **A root may add only the records that its validation has read.** Eleven pages that repeat a subtree gave 10^10 records and passed validation at once, because a walk skips repetitions.
  It does not skip them before the horizon, so the next trim would have kept every collection of the standby's cluster from finishing.
- **No replay between trims.** `WalkSince` and the check both skip the state at the horizon if origin and earlier records are equal.
  For 100 writes on a history of 150,000 they read 110 pages together without that skip in `WalkSince`, and 46 with it.
  Also skipping the shared subtrees before the horizon left 10 (`TestFollowingARootReadsFewPagesBetweenTrims`).
- **Every replay is bounded.** Validation first bounded only those at the horizon and at the present, so a clone of another instant of a forged root could take any amount of memory.
  It now checks the instant before each new checkpoint. That misses records put before an old one, because shared subtrees are not read, so the reader has a bound too.
- **A scrub pulls lost blocks again**, since it already names them. The alternative, a full walk by each follower after any reported loss, stamps every block of every standby.
  Standbys are walked first, so that their clones and backups do not report the same blocks.
- **One transaction for each head**, at most 667 per second. Batching them would save commits, and is not built.
