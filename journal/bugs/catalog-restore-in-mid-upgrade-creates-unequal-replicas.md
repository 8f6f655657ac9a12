# A catalog restore in the middle of an upgrade created unequal replicas

Suspected by a model reading the code. Three voters with this release and two with 0.2.0 restored one backup. The catalog started and was healthy, but the two replicas lacked the newer fields of its volume records.

**Cause.** Each voter decodes and encodes the volumes of the backup, and drops the fields that it does not know. A constant in the digest was to tell the releases apart, and was not raised when the records gained fields.

**Fix.** The digest covers the entries that the release derives, so the voters [wait for one release](catalog-restore-in-mid-upgrade-never-starts.md) whenever those differ. A node computes it again at its start, because another release may have staged the file. A late node compares only the file's hash, because it copies the running catalog.

**Cost:** a restore in the middle of an upgrade from 0.2.0 needs that upgrade on all voters. A catalog that one build has restored is not affected.

**Test:** `TestSeedDigestDiffersIfReleasesRestoreDifferentEntries`, `TestUpgradedVotersRestoreABackupThatRelease020HasStaged`.
