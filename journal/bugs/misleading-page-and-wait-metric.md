# The web page, a move's progress and a wait metric misled operators

Found by a model acting as an operator. None of these affected data.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Waits had `reason="write_limit"` on volumes without a limit | A write took the next gate of the first one in its queue, which is that gate until the first one has run. | It takes the gate that last stopped a write. |
| A move showed 0% while its hot set crossed after the cut-over | Only the walk counted, and it starts after the hot set. | The hot set's data blocks count too. The walk passes them again, so the two are combined as independent shares: their sum would reach 100% early. |
| Healthy clusters were "unreachable" after `varve ui` had ended | Any failed request counted as the cluster's. | Only a reply with the header `Varve-Query` does. |
| An encryption warning marked neither cluster nor volume | The status had it only as text. | It has `possibly_encrypted_volumes`. Polling the findings would analyze every volume again. |
| A finding was "100% incompressible" and "mostly compressible" | A burst's text assumed that incompressible writes get another kind, but not where they are usual. | The text states only the rate. |

The page also links a moved volume to its cluster, matches label values, shows that a timeline loads, and counts the log as disk use.

**Tests:** `TestVolumeWithoutALimitNeverWaitsForOne`, `TestCompletionCountsTheHotSetAfterTheCutOver`, and `browser_test.go` in `internal/tools/ui`.
