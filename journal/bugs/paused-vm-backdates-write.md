# A restore contained a write that was sent 5 s after its instant

Found by a model that paused the writer's guest for 10 s, wrote, and failed the volume over: 6 of 7 runs.

**Cause.** The stamp was 10 s too early. Only the writer could notice that, at its next probe of the voters, and it had acknowledged by then.

**Fix.** [Members check stamps](../paused-machines.md#stamps). The instants of the pause are refused for that volume before the write is stored on another machine.
A create, a delete, a salvage and a resize of a detached volume now confirm their clock too.

**Test:** `TestWriteAfterAPauseIsInNoEarlierRestore`, `TestRecoveryDropsARecordThatOnlyThePausedMachineHasAccepted`, `TestStallsAndOneWrongMemberNeedNoVoter`,
and `TestPausedMachineMisordersNoWrite` with real processes.
