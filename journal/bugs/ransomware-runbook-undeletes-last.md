# The ransomware runbook recovered deleted volumes after the restore

Found by a model testing the operator's tools, in the text. A volume that was encrypted and then deleted would miss the restore of its group.

**Cause.** A selector omits deleted volumes, and the runbook mentioned `volume undelete` after its last step.

**Fix.** That paragraph is now part of step 1.

**Test.** None: only the order of the text has changed.
