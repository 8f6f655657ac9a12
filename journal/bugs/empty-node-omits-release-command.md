# A node on an empty disk answered the status without the release command

Found by a model testing the fixes for cold starts. After a power loss, one node stayed down and another started on an empty disk. Up to 8 of 20 replies to `cluster status` had no `release_command`.

**Cause.** The command comes from the answering node's cached membership, which the empty node lacks. Without a ready node, the client used the first that answered.

**Fix.** The client prefers a node whose ping names a catalog. The empty node does not derive the command from the voters alone, because it cannot tell whether a third node is missing.

**Cost.** None. A client that reaches only empty nodes still gets no command.

**Test.** `TestClientPrefersAnUnreadyNodeThatHasJoinedTheCatalog`.
