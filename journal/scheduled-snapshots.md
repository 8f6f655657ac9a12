# Scheduled snapshots

## Problem

History ends after the retention, and a script that creates and deletes snapshots needs the administrator's credential, which a locked cluster refuses anyway.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Which instant | The time of the run; the scheduled one | The scheduled one, from the history. A late or repeated run then gives the same snapshot, and needs no lease. |
| One group transaction | Yes; no | No. The instant already makes the volumes consistent, and a group would let one volume with a lost log stop the snapshots of 4,000. |
| Calendar | cron expressions; an interval with an offset | The interval. It has no time zone and no skipped hour. It cannot express "the first of the month". |
| Where the expiry lives | In the schedule; in each snapshot | In the snapshot. Otherwise `--keep-count 1` would destroy history, and would need the administrator and an unlocked cluster. |
| What a count means | The newest N; the newest N, and none younger than N intervals | The latter. With the former, `--every 5s` pushes out a year of weekly snapshots in five minutes. |

Nothing was timed: a run costs one snapshot for each volume, and the maintainer's scan reads one more list.
