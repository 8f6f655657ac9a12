# A resize during the stop of a node gave no advice

Found by a model testing the clients. When the writer's node got SIGTERM, `volume resize` failed with "cannot provide a block device: context canceled", 31 times in 25 restarts.

**Cause.** A stopping node closes its devices before its writers, and reported the cancellation as a failure of the device.

**Fix.** The export reports an unavailable node, and says to repeat the command. Attaches and views share that code.

**Test.** `TestExportDuringShutdownReportsAnUnavailableNode`.
