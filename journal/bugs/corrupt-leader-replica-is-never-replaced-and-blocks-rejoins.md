# A corrupt leader kept restarted voters from joining

Found by a model testing disk faults. A restarted voter refused the leader's database without end.

**Cause.** A running member never inspected its replica.

**Fix.** It does so periodically and after serving a copy. A damaged member stops serving, transfers the leadership, and restarts from a copy once the quorum does not need it. Stopping at once was rejected, because with two voters down that loses the quorum.

**Cost.** A periodic read of the replica, through the page cache.

**Test.** `TestLeaderReplacesItsCorruptReplica`.
