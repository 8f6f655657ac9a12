# A mounted view lost its replayed journal at a restart

Found by a model testing connectors. After the node and its holder had died once, the view's new device lost all 40 synced files at the next restart, without an error.

**Cause.** The overlay file was named after the label, which the failed, still mounted device shared with its successor. Each start removed the failed device with that file, and a missing file meant "no replay was needed".

**Fix.** The label of a device with an overlay has a random suffix, so the file belongs to one device and the kernel records that it is needed. A device without its file fails and is replaced. A failed device of an earlier release no longer takes the file of an intact one. Naming the file after the index was rejected: after a rollback, the previous release would not find it. That release ignores the suffix and derives the same file name.

**Cost:** a label format that is 16 characters longer. A device of an earlier release has no suffix, so the loss of its file by other means stays silent until its detach.

**Test:** `TestFailedDeviceDoesNotTakeOverlayOfItsSuccessor`, `TestDeviceFailsWithoutItsOverlay`.
