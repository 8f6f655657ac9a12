# A CSI clone ignored the default retention

Found by a model testing clients and connectors. A clone whose StorageClass had no `retention` got its source's, not the documented 7 days.

**Cause.** The driver left the field unset, which in `CloneVolume` means the source's retention.

**Fix.** The driver sends the default.

**Cost:** none. Existing clones keep their retention.

**Test:** `TestParametersOfCopiesAndRepetitions`.
