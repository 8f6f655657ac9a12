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

Steps of up to 2 s are waited out.

## Between a step and its correction

The range above starts at the volume's first write after the correction. A restore to an earlier instant after the forward step silently
omitted the writes with future stamps, and an idle or detached volume got no range at all.

| Option | Fault |
| --- | --- |
| Cluster time ignores steps and slews | Right for a short error, but a legitimate correction of one hour takes 83 days at 500 ppm, and every restore by wall time is wrong meanwhile. Not built. |
| Refuse a cluster-wide range up to the greatest possible stamp | A one-minute error of one year disables restores for a year, on new volumes too. |
| Every node reports its own steps; one node moves the range into the affected volumes (chosen) | One transaction per volume after a step. |

Reports are merged by union, so nodes need not agree on which step is which, and a node that follows late widens the range. A new process
inherits the uncorrected steps, because a reboot is a common way to correct a clock. Steps pair only if their sizes are similar and they are
close in time: otherwise two unrelated steps of 3 s would make a week of history unavailable. A refusal must not amount to a loss, so an
administrator can lift it.

## Writers that follow a step late

A range for the whole cluster assumed that every writer follows a step within 4 s. It left three wrong answers: the first seconds that were skipped,
the whole time that a writer was cut off from the voters, and any of those after a move, which carries only the volume's record.

| Option | Fault |
| --- | --- |
| Start the cluster's range earlier, and let late nodes widen it | Refuses real history of idle volumes, a whole day if one node was paused that long. A writer that dies never reports. |
| Stamp only within 4 s of hearing the voters | Puts the voters on the acknowledgement path. |
| Shift the stale stamps afterwards | Needs the exact instant at which the median moved, which no node observes. |
| Confirm stamps before their publish (chosen) | Five probes before a publish of stamps that are newer than the last round, and a catalog read per recovered tail. |

A confirmation ends at the first majority that agrees, so a paused voter does not delay a forced attach. Paced publishes are older than a round and send nothing.
A live writer knows its last stamp before it followed. A recovery does not know whether the dead writer followed, so it marks the tail if
any step falls after the last publish; the catalog keeps the steps for processes that started later. The ranges are now short and per volume, so the threshold fell from 2 s to 100 ms,
below the smallest step that `ntpd` makes.

Two first versions refused too much. A barrier's stamp counted as a write, which extended the range to the next query. And a late node reported
its observation as a new step of the whole cluster; it now recognizes a stored step, or a sum of several.

A review found that a second recovery refused too little. It looked for steps only from the start of the range that the first had recorded, and that range starts at the first
write, which can be long after the step. A writer that reached the catalog but no majority of the voters then left inexact instants. A recovery now considers
all recent steps if the last published stamp is itself refused. After two steps back, a range also began too early by the time between them. Each step's window now bounds the start.

`TestForwardStepOfClusterTimeExpiresNothing` failed in 10 of 200 runs under load, before this change too: a node that sampled late recorded the time after the step as a gap,
which delayed expiry. The step's window now bounds the gap.

A query of an instant that was already published confirmed nothing. For up to 2 s after a step back, a node therefore returned the first pass of that instant,
three hours early in the campaign that found it. Every query now confirms the clock first.

Three alternating runs before and after the confirmations and the checks for superseded roots showed no change in writes: skewed p99 was 6.4 ms (5.7 to 6.9) and 6.1 (5.8 to 6.2),
write + flush p50 510 and 515 µs, and the rate at depth 128 35,400/s (35,000 to 39,400) and 34,900 (33,600 to 35,100). Cold reads went from 41,100/s (39,200 to 43,200) to 39,200 (36,100 to 40,300),
which may be a real loss of 5%.

## Not detected

A slew, which moves the monotonic clock too; a step back during a longer outage of all nodes; and the start of an error
that was present when the cluster was created. In those cases T means the cluster time of the moment.
Slow probes raise the threshold of 100 ms by up to their round trip, which is at most 500 ms.
