# A paused restore command continued after its plan had ended

Found by a model testing history and GC. A second command finished the restore. The first one resumed, fenced running volumes and rolled them back.

**Cause.** A request named no plan, and its precondition was read just before it was sent.

**Fix.** A request carries `plan_id`. The fence and the publish require that the plan exists, and that neither it nor a later command has restored the volume. Catalog revisions order the commands; times were rejected, because cluster time can step.

**Cost:** optional API fields plan_id and already_restored; a listing of the plans and two reads per restored volume.

**Test:** `TestRestorePlanRestoresEachVolumeOnceAndNoneAfterItsEnd`, `TestLaterRestoreCommandSupersedesAnEarlierOne`.
