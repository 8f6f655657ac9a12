# The web page's timeline never loaded while the writer's node was unreachable

Found by a model testing clients and connectors.

## Symptom

Every load of the timeline ended with a timeout.

## Cause

A timeline takes at least four history calls, each of about 4 s with a paused writer, under one timeout of 10 s.

## Fix

Each answer restarts the timeout, so it measures silence.

## Cost

The timeline still takes that long to load.

## Test

`TestTimelineLoadsWhileEachCallIsAnsweredInTime` in `internal/tools/ui`.
