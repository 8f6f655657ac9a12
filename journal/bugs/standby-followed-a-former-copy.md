# A standby followed a former copy of its volume

**Symptom.** One simulation found that a standby's clone lacked a write that was acknowledged 13 s before its instant.

**Cause.** A volume had left cluster `a` and had come back by a promotion. A restore of `a` from an older backup then brought back the first copy, and the grant of its first standby.
The selection of owners renamed that copy and gave it a new lineage, but the grant named it by ID. So the standby got its old content with the present as the watermark.
A promotion of that standby also took the rename for a fence, although the lineage was running elsewhere.

**Wrong guesses.** The failure first appeared after the shared catalog reads and the promotion changes, so those were the suspects. None was involved: the audit log showed that two volume IDs had served one name.

| Option | Result |
| --- | --- |
| Delete such grants in `ReconcileFeeds` | It runs after the rename, so a head in between is still wrong. `standby create` can also add a grant later. |
| Delete the grant in the rename's transaction | It covers one of the three places that start a lineage. |
| Compare the lineage at each use | Chosen. It costs no read, unless the lineage differs. |

**Fix.** A grant serves heads only from a volume of its lineage, or from the one in which its own standby has ended that lineage. Only the latter counts as fenced. Otherwise the standby is `stopped`.
`standby create` checks the name and the lineage in its transaction.

**Tests.** `TestRestoredGrantServesNoFormerCopyOfAVolumeThatHasLeft` and `TestStandbyIsRefusedForAVolumeThatIsRenamedDuringTheCommand` each failed without their fix.
