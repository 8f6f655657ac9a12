# Lost first source stops gc in two clusters

Found by a model testing moves.

- **Symptom:** After the first source of a chain was lost, both other clusters stopped collecting garbage.
- **Cause:** The unpair ignored the later move, whose hydration outlived the purge.
- **Fix:** The unpair names the later move, and the purge ends that.
- **Cost:** The unpair waits for the purge at the end of the chain.
- **Test:** `TestPurgeEndsAChainOfHydrationsWhoseFirstSourceIsLost`.
