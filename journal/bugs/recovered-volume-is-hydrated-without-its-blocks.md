# Recovered volume is hydrated without its blocks

Found by a model testing moves.

- **Symptom:** `unpair --destroyed` returned volumes as hydrated whose reads failed.
- **Cause:** An incoming move was aborted while an outgoing one still read through it.
- **Fix:** Outgoing moves are recovered first, count as dependents, and keep an aborted import.
- **Cost:** The unpair is refused while a later move needs the lost blocks.
- **Test:** `TestVolumeRecoveredFromADestroyedPeerKeepsItsImport`.
