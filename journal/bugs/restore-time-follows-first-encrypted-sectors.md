# A finding's instant held ciphertext after 512-byte writes

Found by a model testing findings.

## Symptom

After an encryption in writes of 512 bytes, the state at `restore_time` had 4 encrypted sectors. With 48 files encrypted in turn, it had 287.

## Cause

The timeline classified the whole block after each write. A block stays compressible until most of its sectors are encrypted, so the first writes counted as ordinary ones.

## Fix

A partial write of at least 512 bytes is incompressible if its own bytes pass both tests. Destage records that as a stored size of 4,096, so no format changes.

## Cost

`STORED` and a move's estimate count such a write as a whole block. Writes that an earlier release has published keep their class.

## Test

`TestRestoreTimePrecedesEncryptionBySectors` in `internal/volumes/volume`.
