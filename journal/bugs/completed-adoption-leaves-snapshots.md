# A catalog restore kept the snapshots of a departed volume for good

Found by a model running random moves and restores in the package's fixture. A backup had an adopted move that was hydrating, and was restored after the hydration. The unlisted snapshots of the volume stayed, and retained their blocks.

**Cause.** The merge completed the move without the release, which removes them.

**Fix.** The merge removes them first.

**Cost:** none.

**Test:** `TestRestoreRemovesTheSnapshotsOfACompletedAdoptedMove`.
