# A catalog restore in the middle of an upgrade gave the wrong cause for its wait

Found by a model testing the operator's tools. Two voters had this release and three had 0.1.0, and each restored the same file. The status asked for that command on the three.

**Cause.** The releases build different catalogs from one backup, so their digests differ on purpose. The message did not tell that from another file.

**Fix.** The status names the voters to upgrade, and the manual has the step. The refusal remains, because replicas must start equal.

**Cost:** none.

**Test:** `TestRestoreNamesTheVotersOfAnEarlierRelease`.
