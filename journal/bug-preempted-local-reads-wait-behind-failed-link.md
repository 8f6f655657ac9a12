# Preempted local reads waited behind a failed link

Found by a model testing the clients and connectors. Reads of 40 moved volumes waited for a link. After three nodes had paused for 4 s, those of a local volume took over a minute.

**Cause.** The pause got them [preempted](bug-waiting-reads-block-other-volumes.md). Their repetitions then took turns with the blocked reads, which hold the quota for up to 32 s each.

**Fix.** Exports whose last repetition was preempted too share three quarters of that quota. One completed repetition lifts the restriction.

**Cost.** After an outage of over 6 s, a local volume counts as blocked too, and its preempted reads wait for one turn of up to 32 s. Blocked reads of 32 MiB still leave only the reserve for small ones.

**Test.** `TestPreemptedReadsResumeWhileOtherExportsStayBlocked`.
