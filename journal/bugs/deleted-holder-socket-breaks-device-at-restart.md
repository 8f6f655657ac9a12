# A deleted holder socket left devices hung after a restart

Found by a model testing public reports. After the socket was deleted and the node restarted, a write to the open loop device waited without end.

**Cause.** The node took a missing socket for a missing holder, while the holder kept the FUSE connection open.

**Fix.** The holder listens again within 250 ms. A starting node that finds loop devices and no socket waits while its holder's process exists, or 10 s for a service manager's. Holders outlive upgrades, and those of earlier releases never listen again: a running node replaces such a holder after 1 s, and a starting one kills it after 10 s, so that its devices fail instead of hanging.

**Cost:** a few `lstat` calls per second. A service manager's holder of an earlier release must be restarted to get the fix.

**Test:** `TestDeviceSurvivesDeletionOfHolderSocketDuringRestart`, `TestStoreReplacesHolderThatDoesNotListenAgain`.
