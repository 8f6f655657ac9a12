# A superseded detach attempt ended the next attachment

Found by a model testing clients and connectors. A paused node ran attempt 0 of a `DetachVolume` without a precondition after attempt 1 had succeeded, and detached a later writer.

**Cause.** The attempt is checked in the transactions of the node that serves the request, and a detach through a running writer makes none there.

**Fix.** [The precondition is now required](late-detach-without-precondition-fences-next-writer.md), and it fixes the epoch that the writer is asked to end. The script of this find therefore stops in its setup, because its requests are refused. Its control, which sends a precondition, passes.

**Cost:** none beyond that.

**Test:** `TestRequestsThatCanFenceNeedAPrecondition`.
