# The release command named a running node

Found by a model testing operator tools. After a power loss, the status counted a node at a new address as missing, so its `release_command` failed.

**Cause.** Without the catalog, the status called only the cached addresses.

**Fix.** Voters remember the new addresses from which known nodes poll them. The status and `node remove --destroyed` also poll those. The membership cache is saved without delay when a node is removed, so that it does not count as missing after a power loss.

`--destroyed` now waits 5 s for the named node instead of 1 s, which an overloaded one had missed in a test. It reads the record of the node from the catalog if there is a quorum: an outdated view named an earlier process, and the declaration then had no effect.

**Cost.** Declaring a node that drops packets takes up to 5 s longer.

**Test.** `TestNodesAtNewAddressesAnswerWhileTheCatalogWaits`, `TestVoterThatMissesAPollIsNotDeclaredDestroyed`, `TestDeclarationAppliesToTheCurrentProcessUnderAnOutdatedView`.
