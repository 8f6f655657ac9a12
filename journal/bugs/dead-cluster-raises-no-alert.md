# A dead cluster beside a running one raised no alert

Found by a model testing clients and connectors.

## Symptom

With all nodes of one cluster down, no rule fired.

## Cause

Every rule needed a series of that cluster, except one that needed all clusters to be absent.

## Fix

`VarveClusterDown` fires for a job that has had nodes and has none, for as long as the job is configured.

## Cost

A Prometheus that is itself down for over an hour of the outage forgets that the job is a cluster.

## Test

`deploy/prometheus/alerts_test.yaml`, which `TestAlertRulesAreValid` runs.
