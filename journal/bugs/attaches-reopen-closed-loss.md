# Attaches reopen the range that a catalog restore has lost

A lost range counts as open while its end, in Unix milliseconds, equals the volume's epoch. Closing it moves the end forward by the
time that the nodes took to start, and every later fence raises the epoch by one. After as many fences as those milliseconds, the range
was open again, and grew to the last start of a node, so the instants in between were refused. A source could also forge that state in a switch-over.

A test in virtual time, whose nodes start within a millisecond, showed it at the first attach. A fence and a promotion now skip such epochs, and a
switch-over that arrives with an open range keeps its standby. `TestAttachesDoNotReopenAClosedLoss` covers it.
