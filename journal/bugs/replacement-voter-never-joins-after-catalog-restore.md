# A node that was staged last never joined the restored catalog

Found by a model testing operator tools. A sixth node on which `cluster restore` ran after the five initial voters stayed `starting`.

**Cause.** The staged incarnation is the time of the command on each node. The catalog takes the maximum over the initial voters, so it looked older than the staged one.

**Fix.** The creators record the digest of the backup with the incarnation, and polls spread it. A staged node joins a running catalog that has its digest. An initial voter does so only if another one is in that catalog, because all five may be restoring the same file again.

**Cost.** One field in the state file. A catalog that an earlier release restored has no digest, and never matches.

**Test.** `TestNodesThatAreStagedAfterTheCreationJoinTheRestoredCatalog`.
