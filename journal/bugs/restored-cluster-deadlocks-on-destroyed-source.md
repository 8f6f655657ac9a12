# Restored cluster deadlocks on destroyed source

Found by a model testing the operator tools.

- **Symptom:** No volume attached after the restore of a backup with a hydration from a destroyed source.
- **Cause:** The restore waited for the unpair, the unpair for a purge, and the purge for the restore.
- **Fix:** `unpair --destroyed` ends the wait for that peer even if it is refused.
- **Cost:** One optional field in the restore record.
- **Test:** `TestRestoreDoesNotWaitForADestroyedSourceOfAHydration`.
