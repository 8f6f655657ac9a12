# Machines that were paused together backdated writes

**Symptom.** In the simulation, all five machines were paused for 13 s, and their nodes were killed 7 ms after the resume. A view at an instant within
the pause contained a write that was sent after it. With only `crash-after-machine-pause`, 6 of 40 seeds failed.

**Cause.** A member checks a stamp against its own estimate of cluster time, which was as stale as the writer's. The write was acknowledged, and the
step was lost with the processes before any had probed the voters.

**Fix.** The wall clock of a resumed machine jumps against its monotonic clock when it is corrected. A node that sees such a jump since its last
confirmation neither sends nor accepts a timed append, so the writer asks the voters and records the stale range before it acknowledges. Then 0 of those 40 seeds failed.

**Cost.** Two more clock readings for each append on the writer and each member. A writer whose wall clock steps while it cannot reach the voters waits for them.

**Without a corrected wall clock** nothing local shows the pause. With five non-voters of ten paused together, 1 of 12 seeds still failed, without any crash: a writer
that later found its own pause assumed that the members had checked its acknowledged stamps. It now refuses the instants from its last confirmation if it has stamped any write since.
That also affects a volume that was written only in the 2 s before the pause.

**If the writer crashed** within 5 s, the recovery trusted the stamps. One paused member beside the writer was enough for an unacknowledged write, and so was a writer that had closed the segment itself.
Now [members store their pauses](../paused-machines.md#members-that-share-the-pause), and the recovery refuses those instants unless a member without a pause holds the records.

**Tests.** `TestStampOfMachinesThatWerePausedTogetherIsChecked`, `TestWriteAfterASharedPauseIsInNoEarlierRestore`, and `internal/data/writelog/pauses_test.go`.
