# The search for a relay used up the peer timeout

Found by a model testing moves, which saw one take 7 of its 8 s. It failed only in one process; five moves between real clusters succeeded.

**Symptom.** If the calling node and two nodes of the peer had no link, a move could fail with "the peer cluster does not answer".

**Cause.** A call tries addresses for 8 s, and each silent one takes 2.2 s. Two attempts went into finding a [relay](one-node-without-wan-blocks-reads-after-move.md), which then tried the same silent addresses.

**Fix.** The timeout starts again, once, when a call finds a relay. An outage of the whole link yields none, and is reported as early as before.

**Test.** `TestNodeWithoutALinkReachesAPeerWithTwoSilentAddresses` in `internal/volumes/migration`. The search probes random addresses, so it failed in 10 of 20 runs without the fix, and in none of 100 with it.
