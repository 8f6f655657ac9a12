# After a zone outage, three of a log's five members stayed in one zone

Found by a model testing the core.

## Symptom

One of three zones was down for 5 s. Long after its return, and under a healthy status, the loss of another zone made a volume unattachable.

## Cause

A writer replaced its segment only if that had lost a member or had fewer than five.

## Fix

It also does so if three members share a zone and the eligible nodes allow at most two. It accepts only a segment that meets that goal, so an unreachable zone causes no switches,
and it hedges that open only after 1 s, so a distant zone is not overtaken.

## Cost

One more segment switch and destage for each volume after a zone has returned.

## Test

`TestMembersAreSpreadAgainAfterAZoneOutage` in `internal/data/writelog`.
