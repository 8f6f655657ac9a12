# The status was healthy although node credentials had expired

Found by a model testing credential rotation and expiry. Three of eight nodes missed the SIGHUP of a rotation. The status stayed healthy after their credential had expired, and a read hung after two other nodes had restarted.

**Cause.** The status used connections from before the expiry, and had only the warning that precedes it.

**Fix.** An expired node credential is a problem. The node that computes the status checks the reported expiry, which covers nodes of earlier releases too.

**Cost.** None.

**Test.** `TestExpiredNodeCredentialMakesTheStatusUnhealthy`.
