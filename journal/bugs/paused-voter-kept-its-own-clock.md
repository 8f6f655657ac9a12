# A paused voter kept its own clock as the median

**Symptom.** Two of five nodes were down, and the writer's machine, a voter, was paused for 3 s with its clocks. Its wall clock was not corrected. All 24 views and clones
of the next 13 s then contained writes that were sent 3 s after their instant. When the other nodes returned, those instants became ambiguous. Two paused voters and one down suffice too.

**Cause.** With voters down, [several clocks could be the median](../cluster-time.md), and the one that agrees with the previous estimate wins. After a pause, that is the paused clock.
The members refused the stamps, but the writer asked the voters, found no step, and sent them without a deadline. The process tests paused only a non-voter, and the simulation corrects a voter's wall clock at the resume.

| Option | Result |
| --- | --- |
| Take the plain median of the voters that answer | Rejected: two paused voters hold it, and the running nodes would step back. |
| Confirm nothing while the clocks disagree | Rejected: writes would wait for a voter or a time daemon, although the probes show which clock is right. |
| **Add the pause to the previous estimate** | Chosen. A voter whose monotonic clock has advanced beyond the local one has measured the pause. If a possible median has advanced as far, it wins. |

Such a step is local if the voters that shared the pause are a minority. It used to take more running voters than paused ones, so two paused voters and one down made
every volume refuse the pause, even with corrected wall clocks. A new process takes the upper median of the voters' estimates, because one of two may not have noticed a pause yet.

With the fix, the same run gave 44 exact states and 4 refusals, all in the paused writer's volume.

**Limits.** While two voters are down, both clocks of a third that jump forward together look like a pause of all other machines, and cluster time follows them. The guarantees exclude such a monotonic clock.
A pause has no witness if every running voter that answers afterwards has rebooted or is new. The paused clocks then remain cluster time until the median is certain.

**Tests.** `TestPauseOfAMinorityIsLocalWhileVotersAreDown` and `TestNewProcessAdoptsNoEstimateThatHasMissedAPause`.
