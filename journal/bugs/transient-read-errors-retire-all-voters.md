# Transient read errors took voters out of service until their restart

Found by a model testing the periodic inspection of replicas. Reads failed on all five disks for 14 s, while the first pages of the Raft logs were not cached.
Four voters still served no client 40 s later, and the status was unhealthy.

**Cause.** A voter whose inspection fails stops serving, and waits until the others are a quorum, so that it can copy their database. With three or more such voters, each waited for the others.

**Fix.** After a read error, the waiting voter repeats the inspection. If that passes, it compares its records with the others and serves again.
Restarting the member was rejected: that loses the quorum, and a cold start waits for every voter.

**The same test showed a second gap.** The inspection found a flipped bit in a log file, but not a bad sector under it, because its own reads keep the log in the page cache. It now evicts the log every 10 minutes.
Evicting it for every inspection was rejected, because each short outage of reads would then stop the service. The [locked pages of the database](bad-sector-under-catalog-database-ends-node.md) are still verified only in memory.

**Cost.** One read of the log from the disk every 10 minutes.

**Test.** `TestVoterThatTheQuorumNeedsServesAgainAfterTransientReadErrors`, `TestVoterFindsDamageUnderItsCachedLog`.
