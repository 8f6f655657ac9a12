# The JSON output had `sector_size: 0` for a volume of a 0.1.0 cluster

Found by a model testing the operator's tools. The text output said 4096 bytes for the same volume.

**Cause.** Release 0.1.0 does not send the field, and only the text output applied the default.

**Fix.** The conversion to JSON applies it to every volume, also within lists and other messages.

**Test.** `TestJSONHasTheSectorSizeThatRelease010Omits`.
