# Repeated catalog restores lose the last arrival of a volume

Found by a model testing the fixes of moves, in one of 43 random runs on three clusters. **Open.**

**Steps.** All links are limited to 1 Mbit/s, and the volume has 4 MiB of random data.

1. Create the volume in c, and back up a, b and c.
2. Move it from c to a, c, b and c with `--warm 0s`. Overwrite 2 MiB before each move, and take a snapshot before the first and the third.
3. After 2 s, restore the catalogs of a and c together. Run `cluster gc` in all clusters.
4. Restore b and c together, from the backups of step 1.

Two other volumes moved over the same links meanwhile.

**Symptom.** The volume attaches in c with other content, and lacks one or both snapshots. In one run the content was that of the backup. Both b and c are healthy, and warn that the restore could not recover the volume.
It failed in 7 of 8 runs, including both in which no cluster began on 0.2.0. One run with a single restore of b and c passed.

**Cause.** Unknown. The warning suggests that `reopenRecordedMove` gets no source for the last two moves, so that an older copy takes the name.

**Tried.** The same moves and restores in the package's fixture, with hydration enabled in five subsets of the clusters, kept every write. That fixture runs no garbage collection and no partial hydration. No fix was attempted.

**Test:** none yet.
