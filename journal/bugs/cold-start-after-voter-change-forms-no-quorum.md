# A cold start just after a voter change could form no quorum

Suspected by a model reading the code; it was not reproduced on processes. If a new leader had not learned of the commit of a change when all voters failed, the starters used the old configuration, and could be too few for it.

**Cause.** A starter committed through the index of the newest configuration only if its log ended in the same term.

**Fix.** A member that has caught up marks its configuration as committed by its term. Every later leader has those entries, so a log that ends in a later term qualifies too.

**Cost.** One field in the state file. A configuration that is known only from a replica, or from an earlier release, keeps the old rule.

**Test.** The unit test of `findCommitIndex` in `replay_test.go`.
