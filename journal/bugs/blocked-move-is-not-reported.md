# A blocked move was not reported

Found by a model testing moves. While the source was down, the destination's `cluster status` had no warning, and `volume moves` an empty `problem`. A node without a link to the peer showed only in its log.

**Cause.** A pull waits instead of failing, and only a failed job stored a problem. The status asked nothing about moves.

**Fix.** Each node reports the moves that it drives and that have not advanced for 30 s, and the peers for which two probes in a row have needed a relay. A hydration stores the same wait as its problem. Both are warnings, because no copy is missing. Asking the peers during a status was rejected: it would add 3 s to each status during an outage.

**Cost:** a node that uses a relay probes the peer every 5 s even without calls. A node that has never called the peer reports nothing.

**Test:** `TestBlockedMovesAreReportedUntilTheyAdvance`, `TestNodeWithoutALinkIsReportedUntilItHasOne`.
