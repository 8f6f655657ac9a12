# The abort of a group followed its cut-over

Found by a model moving 1,000 volumes. An abort that started at the first import ran for 62 s and stopped none. It named them all and exited 1, so its answer was correct.

**Cause.** The command aborted one volume at a time, in the order of the cut-over, and waited for each outcome. It never reached a volume that was still `warming`. During a link failure, it would wait at the first `leaving` volume, and send no abort for the others.

**Fix.** It starts with the last name, and runs 128 aborts at once, which exceeds the 32 volumes that a command has in state `leaving`. The same case then stopped 791 volumes in 23 s (one run each, ten nodes on four shared cores, before the limit below).

**Cost.** More concurrent requests. Each lists the moves, so a node runs at most 8 of those listings at once. If several commands have 128 volumes in state `leaving` during a link failure, the remaining aborts still wait for the link.

**Not changed.** The imports of that group were spread over 36 s and 47 s. Each volume is fenced only at its turn, so its own pause does not grow with the group. Fencing all first would give each the pause of the whole group, and a link failure would leave all of them unusable instead of 32.

**Test:** `TestGroupAbortDoesNotWaitBehindTheCutOver`.
