# Catalog restore loses volume from previous release peer

Found by a model testing known suspicions.

- **Symptom:** A restore lost a volume that had arrived from a peer on 0.1.0.
- **Cause:** Only the source could describe an arrival. A source that was unpaired since had the same effect.
- **Fix:** Every node records each move and its manifest in `membership/moves/`, and reports them to a restored catalog.
- **Cost:** Up to two synced files per move on each node.
- **Test:** `TestRestoreRecoversAnArrivalThatItsSourceCannotDescribe`.
