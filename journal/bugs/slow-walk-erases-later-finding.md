# A slow walk erased the finding of a later scrub

Found while tracing an intermittent test failure, in which the automatic walk after three losses overlapped a `cluster scrub`.

**Cause.** Each walk overwrote the catalog's record of damage. One that had started first and found nothing could end last, and the cluster turned healthy although the other had found a lost block.

**Fix.** A walk disproves no finding if the record has changed since its start.

**Test.** `TestSlowWalkDoesNotEraseTheFindingOfALaterScrub`.
