# Stalled I/O raised no critical alert

Found by a model testing the operator's tools. The source of a moved volume stopped, and a read waited for 150 s. The only alert was the warning `VarveClusterUnhealthy`, pending for 15 minutes.

**Cause.** Only the status reported stalls. No metric did.

**Fix.** `varve_volume_stalls` counts them, and `VarveVolumeStalled` is critical after a minute.

**Cost.** A volume with lost writes raises this alert too.

**Test.** "A stall of a minute is critical" in `deploy/prometheus/alerts_test.yaml`.
