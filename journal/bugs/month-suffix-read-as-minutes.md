# `M` was read as minutes where it could mean months

Found by a model testing roles and input.

## Symptom

`--retention "3M 2w"` shortened a retention to 14 days, and `--validity 12M` issued a node credential for 12 minutes.

## Cause

The check matched only a value of one term, and only retentions had it.

## Fix

Retentions, validities and ages share one check. It refuses a term with the unit `M`, unless a smaller unit follows it, or it ends the value and follows hours (`1H30M`).
Ages are included because `expire --from "3M ago" --to "1M ago"` would destroy the last minutes. Timeouts and intervals still accept `15M`.

## Cost

`"15M ago"` must be written `"15m ago"`.

## Test

`TestParseRetentionRefusesPossibleMonths` in `internal/base/units`, and `TestAmbiguousFlagsAreUsageErrors` in `internal/tools/cli`.
