# Reads never resume after a link outage

Found by a model testing moves.

## Symptom

After a 15 s outage of a 100 Mbit link, no read of five moved volumes completed in 102 s, while 1,215 MiB crossed the link.

## Cause

Demand pulls had no window, and repeated pulls were not charged, so the whole backlog was requested at once. The probe of each call then waited behind the replies for over 2 s, and all calls were abandoned and repeated.

## Fix

- A probe of a peer waits while its connection receives bytes. A node without a quorum still fails the probe, with an error reply.
- Each move has a demand window of 0.5 s of the budget. A request leaves it after 4 s, which is longer than a silent source takes to fail it. A permanent entry would let blocks that wait for a third cluster stop the reads of all others.
- A pull that is repeated after `ErrUnreachable` keeps its window entry, is charged again and waits for the budget. Returning it to the queue was rejected, because a failing block would then join other batches.
- A lookup is skipped while the window is full, and an abandoned one stays charged.

The script then completed 320 reads in 30 s, with 317 MiB on the link.

## Cost

While a source holds the reads of one move, that move sends further reads at an eighth of the budget. The transport counts received bytes, with one atomic addition per read call.

## Test

`TestExtendedProbeWaitsBehindRepliesButNotThroughSilence`, `TestUnansweredDemandReadsAreBounded`, `TestRepeatedPullIsChargedAgain`.
