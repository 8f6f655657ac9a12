# A catalog restore in the middle of an upgrade gave the wrong cause for its wait

Found by a model testing the operator's tools. Two voters had this release and three had 0.1.0, and each restored the same file. The status asked for that command on the three.

**Cause.** The releases build different catalogs from one backup, so their digests differ on purpose. The message did not tell that from another file.

**Fix.** The status names the voters to upgrade, and the manual has the step. The refusal remains, because replicas must start equal.

If the command of one release had staged the file for a node of another, the status said that the voters were creating the catalog, or had not started. It now tells such a 0.1.0 voter to upgrade, and
a voter checks its staged file before it starts, and reports the error. With two new and three 0.1.0 voters, following the advice gave a healthy cluster in six of six runs. A status that a 0.1.0 node computes is unchanged.

**Cost:** none.

**Test:** `TestRestoreNamesTheVotersOfAnEarlierRelease`, `TestRestoreNamesAVoterThatIsOlderThanItsStagingCommand`, `TestRestoreNamesAVoterThatCannotUseItsStagedBackup`.
