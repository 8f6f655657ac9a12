# A full log pipe blocked commands

Found by a model testing public reports.

## Symptom

When the reader of one node's standard error stopped, the commands that selected that node hung.

## Cause

Every log line was written synchronously under one mutex.

## Fix

The logger writes through `logoutput.Writer`. After 250 ms without progress it queues 4,096 lines, drops later ones, and logs their number when the reader resumes.
A queue that is always asynchronous was rejected, because a crash would lose the lines that explain it.

## Cost

One goroutine per log line.

## Test

`TestStalledOutputDelaysOneLineAndKeepsTheOrder` in `internal/sys/logoutput`, and `TestLoggerSurvivesItsReader` in `internal/tools/cli`.
