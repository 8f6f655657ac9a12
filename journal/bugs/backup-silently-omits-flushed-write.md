# Backup silently omits flushed write

Found by a model testing known suspicions.

- **Symptom:** With three log members down, a backup succeeded without a flushed write.
- **Cause:** The failed publish was only logged.
- **Fix:** The backup fails and names the volumes before it pins, writes or releases anything. `--accept-incomplete` exists because one lost log would otherwise prevent all backups.
- **Cost:** Backups fail while a log cannot be published; two API fields.
- **Test:** `TestBackupNamesAVolumeWhoseLogCannotBePublished`.
