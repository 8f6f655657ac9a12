# A repeated label key silently dropped a value

Found by a model reading the code as a tester. `--label k=1 --label k=2` and `volume label NAME k=1 k-` were accepted.

**Cause.** The labels were collected in a map without a check.

**Fix.** Two different values or changes for one key are a usage error.

**Cost:** none.

**Test:** `TestAmbiguousFlagsAreUsageErrors`.
