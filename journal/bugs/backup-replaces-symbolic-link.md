# A backup replaced the symbolic link that `--out` named

Found by a model testing public reports.

## Symptom

The link became a local file, and its target on another disk kept a backup that the command had just released.

## Cause

`atomicfile.Write` renamed its temporary file over the link.

## Fix

It resolves the links first, dangling ones too, and replaces the target in the target's directory. It refuses anything but a regular file. This covers `cluster salvage` and credential
rotation too. Refusing links was rejected, because a link to another disk is a reasonable place for a backup.

## Cost

None.

## Test

`TestWriteReplacesTheTargetOfASymbolicLink` and `TestWriteRefusesSpecialFilesAndLinkCycles` in `internal/sys/atomicfile`.
