# Faults that the simulation lacked

**Problem.** The simulation had found one of 304 bugs. Most needed a fault that it could not inject, or a result that it did not check.

| Addition | What it has found | Seeds |
| --- | --- | --- |
| `bad-sectors` | Before that fix, `ENODATA` stopped a node | 7 of 8 |
| `deleted-files` with `bad-sectors` | [A node that never started again](bugs/missing-label-and-bad-sector-stop-node.md) | 5 of 12 |
| Read errors in `log-damage` | A false loss in the previous log format | 1 of 24 |
| Damage in `log-damage` | The seeded defect `take-damage-as-torn-commit` | 3 of 24 |
| `hung-disk` | `skip-put-hedge`: a new volume took 20 s instead of 0.1 to 0.7 s | 15 of 15 hangs |
| `machine-pause` | `skip-read-confirmation` | 2 of 8 |
| `crash-after-machine-pause` | [Backdated writes](bugs/machines-paused-together-backdate-writes.md) | 6 of 40 |
| The same, after that fix | `skip-stamp-check` | 3 of 12 |
| `bad-sectors` in `catalog-restore` | [A restore that took minutes](bugs/damaged-handover-records-delay-restore.md) | 1 of 15 |
| The check of owners at each commit | `abort-without-refusal` | 2 of 4 |

## Wrong guesses

- **More kinds of damage will find the log's bugs.** They found none in 12 seeds, and cannot: a round damages two nodes, and the third copy hides whatever
  those conclude. `log-damage` damages all nodes, mostly alike, and accepts a reported loss. A separate phase without damage checks for false losses.
- **A stopped clock alone backdates a write.** The writer notices the pause before it publishes, and refuses those instants. Only its crash within about 10 ms
  leaves the members' check as the sole protection.
- **A hang shows as a stall.** A node reports a hung disk after 20 s, far below the timeout of five minutes, so the missing hedge passed. The check now has a bound of 10 s.
- **Interrupted moves cover aborts.** The defect of aborts survived 8 seeds until the operator aborted some moves at random times.

## Hangs in virtual time

A goroutine that waits for a `sync.Mutex` stops virtual time, and three locks are held during I/O on packs.

| Option | Result |
| --- | --- |
| Hang only the log | Omits puts and gets, where most waits for a stuck node were |
| End the hang when time stops | Nothing outside a `synctest` bubble may wake a goroutine in it. |
| Patch the runtime | Rebuilds every package in CI, and breaks with the toolchain |
| **A lock on `sync.Cond`** | `notify.RWMutex` replaces the three. It costs a mutex operation per acquisition, beside a disk access. Chosen. |

The index and the small state files still never hang.
