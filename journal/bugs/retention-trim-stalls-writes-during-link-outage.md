# A retention trim stalls writes during a link outage

Found by a model testing moves.

## Symptom

With the link of a hydrating volume down, nothing was published after the next automatic trim, and writes stopped when the log budget was full.

## Cause

A trim or an expiry runs in the writer's only publisher. It read old timeline pages, which cross the link last, and waited for them without limit.

## Fix

Such a publish runs under `pool.WithRemoteWaitLimit`. A get that the link does not answer then fails with an error that is not absence. The requester waits for those blocks outside the publisher, and repeats the change. Skipping trims during a hydration was rejected, because it does not cover `volume expire`, and suspends retention for as long as the hydration takes.

## Cost

Each trim or expiry during an outage holds the publisher for about 2.3 s, once.

## Test

`TestDroppingRemoteHistoryDuringAnOutageDelaysNoPublish`.
