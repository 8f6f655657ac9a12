# Retention and stamps when cluster time steps

## A step forward

If all voters jump a year ahead, "now minus the retention" destroys every volume's history at the next trim.

| Option | Fault |
| --- | --- |
| A stored time that advances no faster than a monotonic clock | It lags forever after each outage: a minute of downtime turns a 5 s retention into 65 s. |
| The same, with slow catching up | Catching up is early expiry. |
| A list of the unconfirmed ranges, which the horizon skips (chosen) | A bounded list; beyond 64 ranges the closest merge, which only delays expiry. |

Every node compares cluster time with its monotonic clock every 5 s, and one node stores the result. A leaky sum of the differences
catches many small steps as well as one large one.

The first version discarded all time between the two samples around a step. A test failed once under load, because 50 simulated minutes
passed before the storing node's next sample, and expiry came that much late. Crediting the elapsed time after the step would be unsafe,
since a write just before a late step would look old. Crediting it before the step never overstates an age, and is what the code does.

## A step back

Stamps must not decrease, so after the clocks are corrected they are in the future.

| Option | Fault |
| --- | --- |
| Keep the commit wait | Writes stop for the length of the step. |
| Wait only for the clock reading at issue | A restore to an instant in that range silently omits acknowledged writes. |
| Record the range in the volume, then stop waiting (chosen) | One transaction, and those instants are refused. |

Steps of up to 2 s are waited out. The range starts at the volume's first write or restore after the step, because a writer does not
see the step before then. An instant between the forward step and that write selects the state from before the forward step: correct by
cluster time, but not by a correct wall clock. A cluster-wide record of steps could refuse those instants too.
