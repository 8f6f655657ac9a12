# Printed commands acted on the default cluster

Found by a model acting as an operator of two clusters. West's status advised `varve cluster hold`. Run as shown, that put east on hold.

**Cause.** About 130 messages quote a command, and three named a cluster.

**Fix.** Package `hint` appends `--cluster` to a command in backquotes wherever text leaves a cluster: the API client's errors, the command line's output and log, the web page, and the replies to a peer.
The first of those wins, so a destination's refusal that the source shows names the destination. The alert rules look the name up in `varve_node_info`, because a job need not have the cluster's name.
Before its first change, a command prints `Cluster: NAME` on standard error.

**Rejected.** Passing the name to every message touches most packages, and a new message can forget it. Rewriting in the server misses the client's own messages, and those of nodes that are not upgraded yet.

**Limit.** A program that uses the gRPC API without the Go client gets the commands without a cluster.

**Tests:** `TestEveryCommandInAMessageGetsItsCluster` reads every string literal, the web page and the alert rules, and fails for a command that the mechanism would miss. `TestOutputNamesTheCluster` checks the output.
