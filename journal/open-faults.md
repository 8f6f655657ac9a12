# Faults that the campaigns found and that remain

## A clone at its original's address, during a partition

Found by reading, and not reproduced. A clone that advertises its original's address, or starts in a cold start, runs the same member ID. The leader that gave it the copy refuses
the original, and so does every voter that has applied the clone's name. Two voters that are cut off with the original before that could elect a leader with its vote,
while the clone and the other two commit. See [voter-identity.md](voter-identity.md#two-processes-that-both-got-a-member).

## An attach that timed out for 3 minutes

Seed 10370 of `TestOperatorMistakes`, without root and at a load average near 280 on 8 cores, ended after 75 attempts of one step of the workload. Each had at most 3.75 s.
The audit log shows that at least 7 of those attaches succeeded, so the rest of the step probably ran out of time. That is not verified.

## A clone and its original in one cold start

With the leader's record of copies in place, Raft still panicked with "tocommit is out of range" in 1 of 12 clusters of `TestOperatorMistakes` (seed 9374, without root, fault 54).
A clone that advertised its paused original's address started the member while there was no leader. The original resumed, started it too, and panicked. No poll reaches such a clone, and a cold start has no copy to record.
Not built: a leader that gives each member to the first process it hears in its term, and voters that refuse a starter which their own poll does not reach.
