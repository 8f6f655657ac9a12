# Lost writes raised no critical alert

Found by a model testing clients and connectors.

## Symptom

A volume whose log was lost raised only the warning for an unhealthy cluster, after 15 minutes.

## Cause

No metric had that state.

## Fix

`varve_volume_lost_logs` counts the attached volumes in it, and `VarveWritesLost` is critical. A detached volume counts from its next attach.

## Cost

None.

## Test

`deploy/prometheus/alerts_test.yaml` and `TestMetricsInAlertRulesAndManualAreExported` in `test/e2e`.
