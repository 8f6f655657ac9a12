# Scrub reports block of delisted node as lost

Found by a model testing known suspicions. After three lost disks, a scrub reported blocks as lost that a stopped, delisted node had.

**Cause.** A scrub considered only the listed holders.

**Fix.** While three losses are unresolved and a delisted node is down and not destroyed, a missing block is unavailable, and the status names that node. Gets still ask only listed holders.

**Cost.** The verdict waits until that node returns or is declared destroyed.

**Test.** `TestBlockOfADelistedNodeIsUnavailableAfterThreeLosses`.
