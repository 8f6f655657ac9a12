# A delayed BeginFormat let mkfs erase a used volume

Found by a model testing connectors. A machine paused while it served the first `BeginFormat`. At the next staging, the driver formatted the used volume.

**Cause.** The request stalled between its barrier and its pin. After `FinishFormat` it pinned a root without the writes of mkfs, and set `Formatting` again.

**Fix.** `FinishFormat` publishes the log before it clears `Formatting`, and a later attempt of `BeginFormat` ends the earlier ones. A flag in the record was rejected, because an older node drops it.

**Cost:** one publish per format.

**Test:** `TestFinishFormatPublishesTheWritesOfTheFormat`.
