# Two lost machines while a voter is replaced

## Problem

A voter at a new address joins as a learner. The leader then removes its old member and promotes the new one. From the learner's copy until the promotion,
that node's replica counted for nothing, so two lost disks left two voters of five, or of four. This ended 3 of 24 clusters of `TestOperatorMistakes`
(unprivileged seeds 9370, 7370 and 10372) with the advice to salvage, although a survivor had every commit.

## Options

| Option | Result |
| --- | --- |
| Keep the member ID and update its address | Rejected. A partitioned original and its clone would be in disjoint quorums. Committing the new process first is no fence: a candidate can have that entry, not yet applied, and count the original's vote. |
| Keep the old replica until the promotion | Rejected. It does not help after the removal, nor when another node is the successor. |
| Promote first | Rejected. One machine is then two of six voters, and runs only one. |
| Swap both members in one change | etcd has no joint consensus. |
| Let the cold start use every surviving replica | Chosen. A running quorum works as before. |

Every configuration of four to six voters puts a commit on three machines. Only the member IDs were missing, and the [cold start](voter-restart.md) already tolerates
a voter whose log is older than what it has acknowledged. So:

- A learner stops when no quorum runs, because a running member reports an outdated position.
- Its log gets the ID of its node's old voter or, after the removal, of a lost voter. All entries, the term and the vote stay.
- Without a learner, two survivors of four start, and a lost voter copies one's database. That turns an empty disk into an older one.
- The last two steps need that at most two nodes have lost their replicas. Otherwise the status still advises a salvage.

The lost voter's node may return while the learner runs its ID. It gets no copy while the substitute is connected, and otherwise its start [fences](voter-fencing.md) the substitute.

A spare node does not take the ID of a destroyed voter, because spares that see different reports could both choose it. With four voters, no learner and two destroyed
machines, an operator has to start a node under one of the two names. A moved voter is no longer removed before it has a successor, which makes that state rarer.

## No leader after two cloned voters

Seed 7372 left the catalog "electing a leader" for 3 minutes. Of eight runs with all logs kept, one ended so, and one with the advice to salvage.
The clones only removed two voters. A third node had reported its log in a cold start, was not needed, and then joined as a learner. It kept reporting that log,
so the next plan chose it to start its old member, and waited for good. A replica now counts as a candidate only while its node runs no member.
The case "moved in a cold start" of `TestTwoMachinesAreLostWhileAMovedVoterIsReplaced` gave the same message before the fix.

## Two ways to lose a commit

Both were found by reading. Each needs two older disks, and a failure of all voters just after a change.

- The leader, one voter and a just promoted learner commit an entry, and no disk records the promotion as committed. Three of the four old voters then started without it.
  `TestColdStartKeepsACommitThatOnlyThePromotedLearnerHolds` lost the commit. A learner whose log has its promotion, and is the most complete, now starts instead of a voter.
- A log records the removal of the sixth voter as committed, but no database or state file does. The plan started four of six, of which three could elect without the most complete log.
  The inspection now replays the committed changes. Its test covers the replay, not that election.

A later review found a third. A learner commits as a lost voter before any disk records its name, and the two other holders revert. The next plan had three replicas without it.
`TestColdStartIncludesALearnerThatHasRunAsAVoter` showed that plan. A learner's log with a voter's ID now counts like one with a promotion.

## etcd's private fields

The first snapshot index now comes from the log. etcd 3.7 has no public way to the transport's round trippers or to the ticker. Raft's status is public only as a
debug variable that all members of a process share. Those fields are still read by reflection.
