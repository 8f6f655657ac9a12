# A replaced voter kept its old member

Found by a model testing membership. A voter that was paused while all its peers were replaced never started as a learner.

**Cause.** etcd learns of its removal only from a former peer that still runs a member.

**Fix.** A member stops when a configuration of its group with a higher index lacks its ID.

**Cost.** None.

**Test.** `TestVoterThatWasReplacedWhilePausedVotesAgain`.
