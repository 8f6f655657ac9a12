# The retry of a view request left a second view

Found by a model testing the fixes of requests. After a lost reply, `volume attach --at` without `--node` left two views, and reported one.

**Cause.** Each attempt selected the node that had received it, and a node reuses only its own views.

**Fix.** A view stores the hash of its request ID. A later attempt removes the other views of its request, also on a node that is down. Another request that reuses a view clears the hash, so that view stays. A new command without `--node` prefers a node that answers and has an identical view, after the nodes of the caller's machine. Sending later attempts to the first node was rejected: its failure is the usual cause of the retry.

**Cost:** one listing of the views per repeated attempt or request without a node, and one catalog request per reuse.

**Test:** `TestRepeatedViewRequestLeavesOneView`.
