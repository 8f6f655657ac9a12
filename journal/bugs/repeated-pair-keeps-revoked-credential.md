# A repeated pairing kept a revoked credential

Found by a model testing credential rotation and expiry.

**Symptom.** After the peer's administrator had rotated their credential and revoked the previous one, commands for the peer failed with the local configuration, also after another `cluster pair`.

**Cause.** The pairing copies that credential, but changed no entry that existed.

**Fix.** A successful pairing replaces the credential of an entry with the same role and name and no authority key. Other entries are not its copies, and must not gain another role.

**Test.** `TestRepeatedPairingReplacesOnlyACopiedCredential` in `internal/service/config`.
