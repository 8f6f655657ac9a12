# A restarted writer made an interrupted request fail

Found by a model testing reschedules of 4,000 volumes. After nodes were killed, forced attaches and a restore failed with "volume has changed since", although each volume had one client.

**Cause.** After an unknown outcome, the client took a higher epoch for another client's takeover. But a node also raises the epoch whenever it restarts a writer, before or after the request takes effect.

**Fix.** A restart keeps the attachment's ID, and every command that fences ends it. `GetVolume` reports the ID, and the client renews its own precondition while the ID is unchanged. The attachment also records its request, so a repeated forced attach returns it without another fence. Tolerating more epochs was rejected: it would fence a real successor.

**Cost:** one optional field each in the API and the volume record; without them, the old rules apply. A forced attach whose repetition selects another node has [its own fix](repeated-forced-attach-reports-a-change.md).

**Test:** `TestPreconditionIsRenewedAfterAnUnknownOutcomeOnlyWithinOneAttachment`, `TestRepeatedForcedAttachReturnsOnlyItsOwnAttachment`.
