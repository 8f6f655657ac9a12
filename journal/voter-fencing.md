# Fencing a voter's earlier process

## Problem

A cloned disk and its original can run one member ID, even at one advertised address, where no poll reaches both. Raft keeps one vote and one acknowledged index for the two.
Three fixes each closed one path.

| Fix | What remained |
| --- | --- |
| Refuse a process once another's name is committed for its member | Open streams, processes whose name was never committed, and voters that have not applied the name. In 1 of 12 campaigns the original at once got a new copy. |
| Give such a process no copy while its member is connected | 3 of 12 campaigns panicked with "tocommit is out of range". |
| The leader talks only to the last process that copied, for its term | Cold starts and later leaders: 1 of 12 (seed 9374) |

Two tests with a partition by boot ID reproduce the rest. With all three fixes, `TestCloneAndOriginalStartInOneColdStart` panicked in 5 of 5 runs.
In `TestCloneAndPartitionedOriginalFormNoDisjointQuorums` both sides acknowledged a new volume, in 6 of 6. Its first versions showed nothing, because the
original learned of the clone through its catalog client or an unpartitioned observer.

## Options

| Option | Result |
| --- | --- |
| Register with three of the four others, which then refuse the original | Unsafe. The fourth counts itself, the original and one registrar, which never hears from the original. The clone and the two other registrars are a disjoint quorum. |
| The registration as a log entry that applies when appended | Right for a copy, but a cold start has no leader to append it. |
| A new member ID at each start | Rejected in [voter-restart.md](voter-restart.md), and impossible in a cold start. |
| Every connection carries all registrations | Chosen. The [rules](../docs/formats/catalog.md#fencing) also replace the check for a learner that runs another node's member. |

## Why it holds

**With a leader,** the barrier follows the registration, so the original never receives it, and three of the other four hold it. Whoever has the barrier also has the registration.
Every later leader has the barrier, so it refused the original before it asked for votes. Counted votes need no withdrawal, and the copy covers every counted acknowledgement.

**In a cold start,** each member has answered after it knew all registrations, and none was the leader then. The running processes are thus those of the survey,
as the minimal quorum assumes. That needs a registration from waiting voters too, because a hidden clone would be a fourth starter.
Two omissions showed here: the second survey did not check for a leader, and starters ignored the terms of running members.

**Registrars that restart** get the registrations with their copy or survey, and the state file covers a restart of all. A failed save does not stop Raft, because
deleting a volume on full disks needs the catalog. Epochs therefore also follow the clock. A wrong order takes the loss of a registration from every memory and disk, and a clone's clock
behind its original's start.

**Concurrent registrations** are ordered, and a needless one only stops a member for 3 s. A fenced process therefore does not exit at once: its successor may be dead already.
The leader confirms its quorum first, or an old request at a paused leader could stop a healthy member.

## Results

`models/voter.pml` has five voters, one clone and one older disk, but no membership change, second clone or restarted registrar. With two elections, Spin found no violation in 6.1 million states
for a copy and 35 million for a cold start. The test runs it with one election. Five mutations fail. Omitting the check for a leader did not fail within 2 GiB, since the starter's higher term deposes it.

The first build stalled a cold start. It bounded the registrations of non-members to four, and a new catalog has five before its first configuration.

`BenchmarkRecovery/restart-all`, alternately, 8 restarts each, at a load average near 60 on 32 cores: 0.52, 0.66 and 0.55 s before, and 0.69, 0.69 and 0.88 s after. The registration adds polls.

`TestOperatorMistakes`, without root, passed in 8 of 8 clusters with 581 faults, seeds 9374 and 10370 among them. Three of those had one core or half of one.
So did 20 rounds of cold starts at swapped addresses, and 12 of lost disks during a replacement.

A later run with seven rules disabled failed no test because of them. Four now have unit tests. Still untested are the check for a leader in the second survey,
the leader's confirmation of its quorum, and the refusal of a copy while a substitute is connected.

That run did find a stalled cold start: only a non-voter still knew that a voter was destroyed. Its status said that the voters were registering, while they waited for that voter.
A non-voter now forwards such declarations.

## An attach that timed out for 3 minutes

Seed 10370 had ended after 75 attempts of one step, at a load average near 280 on 8 cores. Its record shows overload and no stuck volume. The workload gives attempt N a timeout of N times 50 ms,
for the attach, the NBD connections and a scan together. Fifteen faults fell into that time, and 34 attempts met an unavailable cluster. Of the others, 35 timed out in the attach. Six attached,
in 1.7 to 2.7 s, and timed out before the scan. Other volumes' attaches took up to 2.7 s too. With three clusters on the machine the whole step has a median of 0.1 to 0.4 s and a maximum of 1.1 s.
