# A new volume took the name of a standby

Found by trying bad input on the runbook for disaster recovery.

**Symptom.** `volume create`, `volume clone` and `standby clone` accepted the name of a standby, and no status said so. The promotion of every group with that standby was then refused until the volume was purged.
An operator could do that, and so could the source with the credential of the pairing. A locked cluster refuses the purge.

**Fix.** The API refuses the name of a standby that is not promoted. The check precedes the transaction, so the promotion still checks the name too.

**Test.** `TestNoVolumeTakesTheNameOfAStandby` in `test/e2e/move`.
