# Loosened tests

A model's review of the test changes between 0.1.0 and 0.2.0 listed those that had become weaker. Each that followed a failure, or could hide
a wrong result, was examined again. One hid a [bug](bugs/node-that-restarts-during-its-drain-joins-again.md).

| Commit | What was weaker | Outcome |
| --- | --- | --- |
| 6c6370a, 889d0eb | The simulation killed a drained node that had restarted. | Restored: every drained node must exit. The product is fixed. |
| ba4235c, f9e1a05 | After a catalog restore, the simulation accepted `draining` for the rest of the seed. | Replaced. Only `node remove` ends a drain, so the round repeats it, requires the exit, and then requires `up`. 16 seeds did not reach that state; 8 that were altered to provoke it reached it twice, and passed. |
| 9bcbc05, ba4235c | 40 faults per seed instead of 60; a livelock timeout of 1 min instead of 20 s | 60 again. The timeout stays: a livelock never ends, so either value finds it. |
| f25aa4b | No client was killed around a move that is aborted and prepared again. | Replaced by two tests that build that state without a race. `TestResumedRecordCompletesAMoveThatWasAbortedAndPreparedAgain` resumes it. `TestMoveThatIsPreparedAgainAfterAnAbortEndsWithoutItsCommand` shows that it expires on both clusters. |
| 0e102ae | A second `DrainForMove` hid a first one that returned with a long tail. | Replaced. The tail must be short at the return of the call, which is repeated only if it lasted as long as its timeout. |
| 0e102ae | No takeover had the tail of a deep queue. | Added `TestTailOfADeepQueueReachesTheNextWriter`, at depth 32. Its tail is 8 MiB, because a stream's is limited to memory. |
| a51f05e | The CSI tests also waited for a descriptor of the driver. | The wait now fails if the driver has a descriptor in the mount. |
| dd1ab87 | Four packages ran under the race detector on one thread only. | That stays, because the detector crashes otherwise. CI now also runs two process tests on nodes built with `-race`, on all threads. One `TestRandomFaults` on such nodes found no race in 12 faults. |
| 59db789, 2044a08, ba4235c | The simulation searched for fewer seeded defects. | Not restored: the searches are long or fail. CI detects each of them elsewhere, see below. |
| 70e58e8 | The voter tests met no slow sync. | Their data stays in memory. `TestColdStartCompletesWhenSyncsExceedTheElectionTimeout` delays every sync by 1.1 s. |
| d379246 | No cold start needed the log of a moved voter. | Added `TestColdStartUsesTheLogOfAMovedVoterThatAloneHasACommit`. |
| ac379f7 | The kernel NBD guest crashed a node during 3 resizes instead of 12. | Restored: the guest runs with `-full-size` again. |
| 182c6f9, bc52cbe | Campaigns may inject further faults; a close is ordered before a gate opens. | As strict for safety; unchanged. |
| 3feb4c6, f4a816a, 5136534, 3a3a7b5, 83f771a | Limits on latency, rate and message counts | Unchanged: they check speed only. |

## Seeded defects that CI does not search for in the simulation

| Defect | Detected in CI by |
| --- | --- |
| `AbortWithoutRefusal` | `test/e2e/move`, at a held step |
| `SkipPinCheck`, `SkipFloorCheck` | `internal/volumes/volume`, which pauses a command at each step |
| `SkipFloorRaise`, `ReadRootsBeforeFloor`, `IgnoreGCHolds` | `internal/data/gc` |
| `RemovePackBeforeCheckpoint` | `internal/store/blockstore` |
| `HydrateWithoutStamp` | `internal/volumes/migration/gateway` |
| `SkipSeal`, `SkipLease` | `internal/data/writelog` and `test/faults` |
| `SkipReadLease`, which replaced `SkipSerialReadLease` | `test/faults` |
| `SkipIdentityCheck` with a wrong resolution | The simulation, with swapped addresses |

Clean simulation runs therefore still say little about these rules.

## After release 0.2.0

A model that wrote none of these changes read those to the tests of the stores, the pool, the scheduler, volumes, faults and the simulation.

| Commit | What was weaker | Outcome |
| --- | --- | --- |
| f9e07128 | The bounds of a backlog were no longer checked at 100 times the usual latency. | Restored, beside the congested node. |
| eedb1921 | The share of a late flow was checked for repair instead of bulk writes. | Both again, except bulk writes beside those of peers, which their senders' windows now limit. |
| 49432ad9 | The block store's model, power loss and concurrency tests call a helper that rewrites all garbage, so none reached an erasure. | All three now erase too. |
| 3ff2ba6a | Another volume fills half of the pool before the rewrites beside a steady volume. | Restored: the old workload passed 8 of 8 runs on two cores, and 8 of 8 with four runs sharing them, where the rewrites took up to 23 s. Earlier it passed 3 of 3 runs on two loaded cores, and with rewrites limited to 6 MiB/s. Of three runs that shared one core, one timed out, and in one the pool filled up 16 s after the rewrites were refused. Rewrites that last about 30 s from a volume's creation become its usual rate, and are refused only when a 32nd of the pool is left, which the steady volume then fills. |
| 72d172fe | A refusal may name the destination only after a wait. | As strict for safety: every request must still be refused, and now with `NotFound`. |
| 20dabd51 | The simulation accepts refusals for 4 s after most voters resume. | As the guarantees state. The whole refused range must lie in those 4 s. |
| a5a82ea4 | A lost disk or a new node no longer has to cause a walk of all roots. | That is the intended change. Its replacement requires every block on its owners, and a new test that an old lost block is found. |
