# Non-voters of 0.1.0 at new addresses blocked a cold start

Reversed by [A cold start waits for a voter without its replica](../cold-start-release.md).

Found by a model testing the [wait for non-voters](older-images-and-former-voters-revive-old-catalog.md). Fixed for new IP addresses; **open** for new ports.

**Symptom.** During an upgrade, the power failed and one upgraded voter lost its disk. Three non-voters of 0.1.0 returned at another IP address. The catalog waited for them, and the status said to start them.

**Cause.** A voter learns a node's new address from the identity in its polls, and 0.1.0 sends none.

**Fix.** The voter also asks the source address of such a poll, at the ports of the known non-voters. The reply has the node's name.

Reading that code showed a loss. A reply of 0.1.0 names no catalog, so its configuration was not adopted, yet it counted as an answer and let the older catalog start.
A node of 0.1.0 that knows three or more later members now counts as silent, until its member runs or it is upgraded.

**Open.** A poll of 0.1.0 does not show a new port, or an address behind NAT. The status says to upgrade those nodes, which then state their addresses.
Not waiting for nodes of 0.1.0 was rejected, because they may be the current voters.

**Cost.** Until the upgrade ends, a cold start with a lost replica asks up to 1,024 more addresses.

**Test.** `TestColdStartFindsALegacyNonVoterAtAnotherHost`, `TestLegacyNonVotersWithALaterConfigurationDoNotReleaseAColdStart`, `TestKnownIssueLegacyNonVotersAtOtherPortsBlockAColdStart`.
