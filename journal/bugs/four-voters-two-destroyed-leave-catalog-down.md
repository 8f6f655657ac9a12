# Two destroyed voters of four left the catalog down

Found by a model testing known suspicions. Two new nodes ran beside the two survivors, but the quorum waited for a node with an old name.

**Cause.** Only a node with the name of a vacant voter could take a copy for it.

**Fix.** Any other node registers itself for the first destroyed voter, and then answers for it like an empty node of that name. All select the same voter, because two copies and the less complete survivor could elect a leader without the last commit. For the same reason, a registered node that does not answer is fenced before a plan is made.

**Cost.** None. The Spin model does not cover this step.

**Test.** `TestNewNodesCompleteTheQuorumOfFourVoters`, `TestSilentSpareNodeIsFencedBeforeAColdStart`.
