# Unneeded hydration keeps pool full

Found by a model testing moves.

- **Symptom:** A hydration kept a pool full after its volume had left or was purged.
- **Cause:** It could end only by storing every block.
- **Fix:** The coordinator releases a hydration that no volume, snapshot, pin, backup or later move reads through.
- **Cost:** One read per hydrating move every 5 s or more.
- **Test:** `TestHydrationEndsWithItsLastDependent`.
