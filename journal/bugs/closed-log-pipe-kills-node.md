# A node died when the reader of its log exited

Found by a model testing public reports.

## Symptom

The node ended with SIGPIPE at its next log line.

## Cause

Go ends a process on `EPIPE` from standard error unless the signal has a handler.

## Fix

Every command that creates a logger installs one. Ignoring the signal was rejected, because `mkfs` and other child processes would inherit that.

## Cost

None.

## Test

`TestLoggerSurvivesItsReader` in `internal/tools/cli`.
