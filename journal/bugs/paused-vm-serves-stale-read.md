# A fenced writer answered a read with old data after its virtual machine was paused

Found by a model with a node in a QEMU guest: 8 of 8 pauses, if the packets to the guest were lost meanwhile.

**Cause.** The read lease ran on `CLOCK_BOOTTIME`, which stands still in a paused guest.

**Fix.** [Confirmed reads](../paused-machines.md#reads) replace the lease, for data, extents and skipped discards.

**Test:** `TestFencedWriterAnswersNothingHoweverLittleTimeItSeesPass`, `TestRepliesToEarlierRequestsConfirmNoRead`, and the configuration "reads" of `models/log.pml`.
