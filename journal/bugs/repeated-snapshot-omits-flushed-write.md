# A repeated snapshot or clone omitted a flushed write

Found by a model testing resource limits. Within an hour, a second `snapshot create` or `volume clone` with the same name exited 0 and kept the earlier content.

**Cause.** The command took every identical one for its repetition after an interruption.

**Fix.** For the present or an age, the CLI compares the existing copy with its source at the new instant, and fails if they differ. A group snapshot that some volume still lacks is finished at its instant. The API has [its own fix](repeated-api-copy-omits-flushed-write.md).

**Cost:** a repetition computes one page of a diff. If the first command was interrupted after it took effect and the volume was written since, the repetition fails and names the instant.

**Test:** `TestRepeatedCopyFailsOnceItsSourceHasChanged`.
