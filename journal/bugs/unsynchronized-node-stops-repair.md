# A node without cluster time stopped repair and collection

Suspected by a model reading the code, and reproduced by another with a proxy that added 560 ms to the round trips of one node's data connections to the voters.

**Symptom.** That node restarted and stayed `starting`. Another was declared destroyed, and its copies were never replaced. `cluster gc` timed out. With the delay on its catalog connections too, the node does not register, and nothing waits for it.

**Cause.** A node is up once it has registered, but started nothing before its clock probes, which are limited to 500 ms, had succeeded. It was selected as placement controller, and the comparisons of other owners waited for it to load the table.

**Fix.** The pool and repair, which need no cluster time, start first. After 8 s without cluster time, the node says so in its liveness record, and counts as partly connected.

The end of a maintenance was also written by one node's wall clock and compared with the controller's. A wrong clock on either shortened or extended it by its error. Both now use cluster time. That was not run on node processes.

**Cost.** A new field, which earlier releases ignore.

**Test.** `TestNodeOwnsNothingWhileItsClockIsUnsynchronized`, `TestMaintenanceEndsInClusterTime`.
