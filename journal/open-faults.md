# Faults that the campaigns found and that remain

## Two lost disks while a moved voter is replaced

See [voter-identity.md](voter-identity.md). It ended 3 of 24 clusters of `TestOperatorMistakes`, with seeds 9370 and 10372. The catalog then needs a salvage.

## No leader after two cloned voters

With seed 7372, `TestOperatorMistakes` left the catalog without a leader for 3 minutes, until its timeout. Clones of two voters had run while a third node was
both an old voter and a running learner. The cause is not known.

These campaigns ran without root, which selects other faults for a seed than a run with root does. A seed repeats the faults but not their timing.
