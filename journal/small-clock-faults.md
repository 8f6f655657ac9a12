# Clock faults below 100 ms

## Problem

A test [twice restored a write that was sent 1 ms after the instant](intermittent-test-failures.md). Only a step of 100 ms or more was listed, so after a smaller one a writer
took early timestamps until its next round, up to 2 s later. That was documented as a limit, but it is a wrong answer under default settings, and a live migration can pause a guest for that long.

There are two kinds. A step of the wall clocks, or a monotonic clock that lags, shows on the machine itself, as a change between its two clocks. A pause stops both, and only other machines can show it.

## A jump between the machine's own clocks

| Option | Result |
| --- | --- |
| List it as a step | Rejected: each small correction by a time daemon would refuse 2 s of instants. |
| Follow the own wall clock | Rejected: one wrong clock would move the timestamps. |
| **Widen each reading to hold with and without the jump, and start a round** | Chosen. Every instant stays exact. Writes of the next 100 ms wait for the size of the jump. |

Each reading now takes both clocks, and is repeated if the thread was preempted between them. A slow probe overlaps the bounds from before a small step, so the intersection kept those.
They are now dropped after an own jump, and widened by a voter's.

## A short pause

| Option | Result |
| --- | --- |
| Lower the 100 ms for every step | Rejected: the median moves by the voters' skew whenever one fails, and that would refuse instants in every volume. |
| Lower the members' deadline | Rejected: queueing looks the same, and skewed nodes could not write without the voters. |
| Correct the timestamp from the members' replies | Not built. It would refuse nothing, but a recovery needs the correction too, which is a new kind of log record. |
| **List a local step once the voters' monotonic clocks prove it** | Chosen. The refusal is that of a long pause. It needs 1 ms plus the 1,000 ppm by which NTP can slew two clocks apart: 3 ms between regular rounds. |

The confirmation before a publish applies the same test. A writer that crashes before its publish would lose the finding, so each listed step, and a member's reply that differs by 1 ms, start the check at once.
After a reply has started one in vain, the next waits a second.
Holding the acknowledgement for it gains nothing, because the record is in the log either way.

## Results

Six processes, at a load average of up to 230, with a view at the instant before or after each of three writes that directly follow the fault:

| Fault | Before | After |
| --- | --- | --- |
| All wall clocks step by 3, -3, 60 and -60 ms | 6 of 12 wrong | 36 of 36 exact |
| The writer's machine pauses for 8 to 80 ms, and in half of the cases is killed 100 ms after the writes | 24 of 24 wrong | 47 refused, 1 exact |

The first row is `TestSmallStepOfAllWallClocksMisordersNoWrite`. The second depends on the probes' round trips, so its committed tests run in virtual time.

## What a second model found in the first version

| Finding, each reproduced | Change |
| --- | --- |
| **A new wrong answer, in 6 of 8 runs.** The early round moved the upper bound back with the clocks, so a group snapshot just after a step of -90 ms lacked an acknowledged write. | The upper bound does not fall without a listed step. |
| **A wrong answer in 4 of 4 runs:** two pauses 0.4 s apart, and a crash 3 s later. The limit of one check a second dropped the second, and only a publish recorded a listed step. | A listed step starts a check and lifts the limit, which now defers. |
| Two slewing voters made a third list a step in every round, while a fourth was down. | The median must have moved too. |
| With two voters down and a wrong one, a pause of 5 ms refused the 10 minutes since the median was last certain. | Its window starts at the last round. |
| A test failed 20 of 400 runs: the second reply to one write started an empty check, and with it the limit. | A difference that a later step explains is ignored. |

It found no false step in 150 seeds of 150 random reboots, partitions, asymmetric delays and steps of wall clocks.

## What remains

- The first failure's machine no longer exists, so its cause stays unproven. All processes there shared their clocks, and a jump between those is the only reproduced cause that fits.
- A deviation below 1 ms, plus 1 ms per second since the last round, plus the probes' round trips, cannot be told from drift.
- If the voters' wall clocks step by less than 100 ms and the writer's does not, the clocks disagree about T until its next round.
- A writer that crashes between a write after a short pause and its check keeps that timestamp. The check takes a few milliseconds, or 0.6 s with a silent voter.
- A node without a majority of the voters delays each write by its own clock's small jump until it reaches them.
- With one voter down, two that slew at 8% made a node refuse 6 s of instants.
