# A catalog restore missed a departure that a non-voter had served

Suspected by a model reading the code, and reproduced with 0.2.0 on six nodes. The sixth served a move, all replicas were lost, and the peer was unpaired after the restore. The volume kept its name in both clusters.

**Cause.** Only `cluster restore` searched the [audit log](failed-group-move-gives-two-owners.md), and only voters run it.

**Fix.** A node that starts while a restore is unconfirmed searches its own log from the time of the backup. It counts only a move whose connection has both requests with success, because it has no replica that could show an abort. The merge gets the same records as from a voter without a replica.

**Cost:** one scan of the audit log in such a start. A node that first starts after the confirmation, or after the peer's replacement, prevents no second owner: the catalog then lacks the identity that the backup had.

**Test:** `TestNodeStartReportsTheSucceededDeparturesOfItsAuditLog`.
