# An empty flag value counted as an absent flag

Found by a model testing roles and input.

## Symptom

`--cluster "$UNSET"` overrode `VARVE_CLUSTER` and purged a volume of the first cluster. `volume detach --node ""` detached from any node.

## Cause

Every command tested for the empty string to find out whether a flag was given.

## Fix

An empty or blank value, list or list element is a usage error, checked once for all commands in `internal/tools/cli/flag_checks.go`. The own flags of the commands that start
processes are exempt: the systemd unit passes an empty `--metrics-address`, and `verify --actions ""` is documented.

## Cost

`volume list --selector ""` no longer lists all volumes.

## Test

`TestAmbiguousFlagsAreUsageErrors` in `internal/tools/cli`.
