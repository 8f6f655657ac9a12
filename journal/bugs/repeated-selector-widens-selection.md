# A repeated `--selector` dropped the earlier one

Found by a model testing roles and input.

## Symptom

`volume expire --selector env=staging --selector team=shop` expired the history of a production volume of that team. `restore` rolled it back.

## Cause

The flag library keeps the last value of every flag that is not a list.

## Fix

One wrapper around all such flags (`internal/tools/cli/flag_checks.go`) joins repeated selectors, and refuses a second, different value of any other flag, such as `--to` or `--cluster`.
The commands that service units start keep the old rule, because the systemd unit and the Helm chart append the operator's flags to their own. So do `--config` and `--timeout`.

The same file fixes two related misreadings: `0100` was an octal count, and `--abort=false` satisfied "one of `--to` and `--abort`", after which `restore` had no instant.

## Cost

A script that relied on the last value gets a usage error.

## Test

`TestRepeatedSelectorsAreJoinedAndCountsAreDecimal` and `TestAmbiguousFlagsAreUsageErrors` in `internal/tools/cli`.
