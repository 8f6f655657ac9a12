# Restarting a voter whose disk may be old

## Problem

Raft assumes that a member keeps what it has synced. Here any two machines may return with an empty or older disk. Take a
commit on voters 0, 1 and 2, and revert 1 and 2: voters 1 to 4 are a majority that lacks it. With the seeded defect
`skip-log-comparison`, which is a plain etcd restart, `TestSeededDefectsLoseCommit` does lose the volume.

## Options while a quorum runs

The first two were rejected from reading etcd 3.7's source, and were not built.

1. **Restart on the own log unless it is shorter than what the leader recorded.** An embedding program cannot read the
   leader's match index except through a process-wide debug variable, and a wrong guess makes Raft panic.
2. **Remove the member and rejoin as a learner.** The group shrinks to four, so two restarts must take turns. etcd's join
   also queries each member in sequence, with timeouts of 6 to 10 s for a paused one.
3. **Always start on a copy of the leader's database, under the same member ID.** Chosen. The leader first commits a barrier
   without the restarted voter. The copy then covers everything that the voter ever acknowledged. A forgotten vote is
   harmless too: its candidate lacks the barrier, and needs a vote from one of the three members that have it.
   Empty, old, corrupt and intact disks share one path, which every restart exercises. New voters use it as well.

The cost is a database copy at each restart. With the 177 MiB that 400,000 commits at full speed leave, a restart took
2.65 s until the node was up. Verifying the old replica first looked like half of that, but skipping it when a leader
answers gave only 2.39 s (one run each, so within the noise).

## Cold start

etcd's `force-new-cluster` on the best log was the first idea. It drops entries past the local commit index, which may be
committed elsewhere, and it runs for a time with one copy. The chosen rule edits no log: once all members have answered,
only the three most complete start. An election then needs all three votes, so the winner has the most complete log.
The other two copy from it.

A voter that is copying counts as running in this rule. Otherwise it and two old disks could be a quorum without the
commits that followed its barrier.

A declaration that a node is destroyed names its boot ID. A bare name would let an old state file excuse a node that has
since returned and holds commits.

## Results

`BenchmarkRecovery/restart-all`: five processes on one shared 32-core machine (load average 16 to 50), one disk. From
SIGKILL of all voters to the next commit: mean 0.41 s and maximum 0.65 s over two series of 15.

The price of the rule is availability: if two voters are down and a third restarts, the catalog waits until both
have returned or are declared destroyed.

## Review against Raft's rules

By reading, not by a model.

- **A forgotten term.** If the voter accepted entries in a later term, two of the other four have that term, so the old leader
  cannot commit the barrier.
- **Delayed replies** of the previous process cover only entries before the barrier, and the copy has those.
- **Surveys are not atomic.** A starter reports that it is joining, and then repeats its survey. The last of three therefore counts
  the other two, and starts only if one of the three has the most complete log.
- **A reused term.** Two reverted disks can forget a term that committed nothing. If a cold start used it again, the *newer* image of
  one of them could win a later comparison with other entries in that term. The third voter of that election still has the term,
  so starters enter one above every reported term.
- **A starter that fails.** Only the most complete log is needed, so the next voter replaces one that reports a failed start. If the failed
  one alone has that log, the wait remains: its last entries may be commits that two reverted disks have lost.
