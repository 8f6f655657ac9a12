# A scrub waited for a partly connected node

Found by a model testing the operator's tools. With one node cut off from three of its four peers and 256 partitions, four of four `cluster scrub` commands timed out after 60 s.

**Cause.** A node's scrub ends once it has attempted to compare each partition. Each of these tasks waited 8 s for a connection to each holder behind a broken link, eight at a time. Other repairs waited behind them.
A second cause was read in the code: a scrub waits for the GC session of its node, which stayed open if the link to the coordinator broke after the sweep had begun.

**Fix.** A node that has reported a broken link fails its comparisons, offers and copies at once while its last attempt to connect to the peer has failed. The next attempt continues in the background.
These tasks fail as before, so no copy counts as absent or as present. The same scrubs now take 9 to 15 s. A session that has swept also ends when the catalog has the report of its cycle or a later one.

**Cost.** One read of the catalog per node every 5 s from its sweep to the end of the session.

**Not changed.** One broken link still restarts a collection or walk that runs on one of its ends, once, on a node that reaches all others. A dead node costs the same.
If the walk continued, it would put every block of the other end again, and report those that only it has as unavailable. A marker could wait for an index page without end.

**Test.** `TestScrubDoesNotWaitForABrokenLinkOncePerPartition` (27 s of virtual time, and over 200 s without the fix), `TestSweepEndsOnANodeThatMissedTheEndOfTheCycle`.
