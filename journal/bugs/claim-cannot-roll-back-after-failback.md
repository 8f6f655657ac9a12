# A claim lost its history in a failback

Found by a model testing connectors. After its volume had been adopted in another cluster and had returned, a claim's rollback was refused for every instant.

**Cause.** The volume returned with the other claim's `tenant` label. The controller never revisited an unchanged binding, so the rollback itself recorded the binding, and started the history at the present.

**Fix.** Every 30 s the controller also revisits the bindings of volumes that are labeled with another cluster. A claim with the namespace and name of that cluster's claim takes over its history, as an adoption would.

**Cost:** one filtered listing of the volumes every 30 s for each controller.

**Test:** `TestClaimKeepsItsHistoryAfterAFailback`.
