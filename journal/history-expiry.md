# Expiring a range of history

## Problem

After a rollback, ciphertext stayed for the whole retention and kept the pool full. The only remedy, a shorter retention, also destroyed the good history.

## Options

Only the third was built.

| Option | Assessment |
| --- | --- |
| Keep the records, and let the GC walk skip a list of ranges | The range's index pages stay (170 to 550 bytes per write), and GC, scrub and hydration each need the new rule. |
| Rewrite the timeline without the range | The cost grows with the history. |
| Replace the range with one restore record | No new page format and no new rule for walks. 111 page reads and put requests for a range of 131,000 entries, and 113 for 786,000. |

Later checkpoints still contain shadowed hashes of ciphertext, but a walk marks only visible data, so they keep nothing. The model test compares the
marked set with the exact one after random expiries. Dropping the left edge became a case of the same splice.

## Decisions

- **The refused ranges are in the volume's record**, and change in the transaction that publishes the root. Every path to a past instant checks the record that
  it pinned. Reusing the ambiguous ranges would have worked with 0.1.0 peers, but `salvage --accept-inexact-times` clears those, and their limit joins ranges.
  Release 0.1.0 drops the new field, so a move requires version 2 at the destination, and checks that again in the transaction that ends the warm-up.
- **The restore record is stamped no later than the last record.** The first idea was the end of the range. A cut-off writer, or a log that waits for a full pool,
  can still bring earlier stamps, which the index would then refuse forever.
- **A bound inside an expired range extends to that range's bound.** Otherwise the new checkpoint would retain a state that nobody can read.
- **A repeated command reuses its instants.** With `--to "10m ago"`, a second run would otherwise drop more than the first.
  At first, one volume with the same ages sufficed, so a later command for more volumes dropped from all of them a range up to an hour older than requested.
  The record now has a hash of the names or selector. An expiry without ages leaves that record alone.
- **A view has its own root**, as a snapshot does. It used to pin the volume's root, so an open view of the good instant kept all ciphertext:
  `cluster gc` freed 26 KiB with the view, and 148 MiB after its detach.
- **An expiry requests an erasure**, as a purge does, so that `cluster gc` first advances the GC holds of direct writes.
- **Backups keep the range.** Editing a backup's roots would make its file unrestorable, so the runbook replaces the backups instead.

## Result

In one run of the runbook on 1,000 volumes and five full disks in memory, on an overloaded machine, the restore took 4.2 s, the expiry 2.0 s and the
collection 2.2 s. The pool files shrank from 3,709 MiB to 411 MiB; the retained data alone has 375 MiB in three copies.
