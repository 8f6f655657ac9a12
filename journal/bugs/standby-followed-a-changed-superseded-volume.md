# A standby followed a superseded volume that had changed

Found by a model that read [the previous fix](standby-followed-a-former-copy.md) and looked for the rest of its kind.

**Symptom.** A promotion was interrupted after its fence. The source's catalog was then restored, or the superseded volume was rolled back or written.
The repeated promotion gave that state, with the present as its instant, although the standby had had every write through the fence.

**Cause.** A superseded volume serves heads, so that a promotion gets the last writes. Nothing ended that when it stopped being the end of its lineage.

| Option | Result |
| --- | --- |
| Cap the watermark at the fence | A group needs each member at the last fence of all. |
| Refuse the instants after the fence | It makes a guard, and the group steps back to the earliest fence. |
| Compare the root | The fence, merges and trims change it. |
| Store the epoch in the event of the fence | Chosen. An attach, a rollback and a catalog restore all raise it. The standby is then `stopped`, and can still be promoted. |

The price: if both catalogs are restored during an interrupted promotion and the standby loses its data, only the superseded volume remains.

## Others of the kind

| Case | Effect | Fix |
| --- | --- | --- |
| The grant was deleted after an interrupted fence | The source confirmed a fence that was neither complete nor on the nodes' disks. | It completes and saves it first. |
| A restore left the owner under another name | It could not be fenced. | `Supersede` selects by lineage. |
| The offer of an aborted switch-over arrived late | The old root became the head, with two guards. Clones were right only while the first guard lasted. | The head requires that the move is undecided. |
| A follower with an outdated cache read the promotion of a later standby of its name | It would have fenced the wrong source. Read in the code, not reproduced. | It reads its own record first. |

Claims, earlier tenures with the same feed ID and third clusters were read, and gave nothing further: each either changes the lineage or removes the record.

**Tests.** Those in `standby_fence_test.go` failed without their fixes. `models/ownership.pml` now deletes and restores grants, and three mutations of it give this bug and the previous one.
The simulation had missed it, because it never used a superseded volume that had a grant, and excuses the writes that a restore may have discarded.
It now overwrites such volumes, and found the bug in one of two seeds with the fix removed.

## Three stuck states

| State | Options | Choice |
| --- | --- | --- |
| A restore revived ended grants and standbys | Cancel their events at each end; derive the end from the moves and promotions | The latter, since a backup revives them too. `ReconcileFeeds` already did so for the newest switch-over. |
| A volume moved in under a standby's name | Rename at the promotion; refuse | The check before the warm-up and the import both refuse. The volume's own standby ends instead, if the move comes from its source. |
| A short retention filled the guards | More guards; a floor for the source's trims; refuse | `volume set-retention` and `standby create` ask the standby's cluster, which alone knows the longest retention. |
