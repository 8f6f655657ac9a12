# Faults that the campaigns found and that remain

## Blocks count as lost while their holders are only down

One of 1,200 simulated seeds (321085, `-faults 80`) failed a scrub with one lost block. Two owners of the block had been stopped for 30 s, and the third copy
had a flipped bit. Until then gets waited for the two nodes. The placement table then replaced them, and 90 ms later delisted them, because the reachable
holders had passed on all that they held. The next get found no copy on any holder and returned "not found", which a scrub of the paired cluster reported as a loss.

Both copies were still on the stopped nodes' disks, so the answer should have been "unavailable". A read of that block would fail instead of waiting (by reading; the record has none).
Not built yet: a partition stays marked as possibly incomplete while a delisted holder is neither back nor destroyed and another of its holders has reported a loss.
An absence in such a partition is then unknown.

## An older disk brings back flipped bits

One of another 1,200 seeds (622035) lost a block when two disks were erased at `healthy`. A third node had returned on an older image, which was saved after a bit flip and
before the scrub that repaired it. That is three damaged machines, which the simulation's injector does not know. A node could scrub when it finds that it lacks
copies which it once had, but it does not yet, and `healthy` does not wait for a scrub.

## Two lost disks while a moved voter is replaced

See [voter-identity.md](voter-identity.md). It ended 3 of 24 clusters of `TestOperatorMistakes`, with seeds 9370 and 10372. The catalog then needs a salvage.

## No leader after two cloned voters

With seed 7372, `TestOperatorMistakes` left the catalog without a leader for 3 minutes, until its timeout. Clones of two voters had run while a third node was
both an old voter and a running learner. The cause is not known.

These campaigns ran without root, which selects other faults for a seed than a run with root does. A seed repeats the faults but not their timing.

## A restore exhausts the reserve of a full XFS

`TestRestoreWorksAfterAnotherProgramFillsTheDisks` failed in two consecutive runs of all of `test/faults`, and passed in a run of the full-disk tests alone.
A restore, and then a snapshot, found the pool full including its reserve. The cause is not known. One guess, untested: on a full XFS, the rename of a spare pack
or an append to it fails with `ENOSPC`, and each such failure drops one spare pack from the list.
