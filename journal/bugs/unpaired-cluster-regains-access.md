# Unpaired cluster regains access

Found by a model testing roles and input.

- **Symptom:** A former peer's open connections worked again once another cluster was paired under its name.
- **Cause:** The catalog ID was checked once per connection.
- **Fix:** Every request checks the catalog ID that its credential has shown. This does not cover a caller that shows none, as 0.1.0, or the time before the new peer first connects.
- **Cost:** One map lookup per request.
- **Test:** `TestOpenConnectionOfAFormerPeerIsRefusedAfterItsNameIsPairedAgain`.
