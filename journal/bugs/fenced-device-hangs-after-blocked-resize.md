# A fenced device hung behind a blocked resize

Found by a model testing connectors. A resize waited for a read of an unreachable block. After a forced attach elsewhere, the old device's requests never failed.

**Cause.** The export held the two mutexes that the end of the attachment needs, and nothing could abort it. The journal replay of a resuming view had the same shape.

**Fix.** An export takes a context, whose end stops the device's session and any replay. The end of the writer, a detach and the removal of a resuming view cancel it. Reading the export's description no longer waits for a running export.

**Cost:** none.

**Test:** `TestEndOfAttachmentAbortsBlockedResizeOfDevice`, `TestContextAbortsResizeThatWaitsForRead`.
