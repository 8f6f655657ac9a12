# A late request without a precondition fenced the next writer

Found by a model testing known suspicions. A paused node ran a `DetachVolume` after its deadline, and ended the attachment of a later writer.

**Cause.** The precondition was optional, and a gRPC deadline is relative.

**Fix.** A detach of the writer, a restore, a delete, and an attach with `force` or `takeover_delay` fail with `INVALID_ARGUMENT` without a precondition.

**Cost:** other clients of the API must send one. The CLI and the CSI driver of every release do.

**Test:** `TestRequestsThatCanFenceNeedAPrecondition`.
