# Three lost disks and one unreachable source blocked all hydrations

Found by a model testing the fixes of moves. Three of seven disks of a destination were erased while one source cluster was down. A move from another cluster stayed at 99%.

**Cause.** A hydration [checked its own blocks](unreachable-source-blocks-other-hydrations.md) only while fewer than three losses were unresolved. Three certain losses stay unresolved until the pool's walk has reached every source.

**Fix.** It also checks them once the repair of those losses has ended. The cluster stays unhealthy until the pool's walk succeeds.

**Cost:** one status query per waiting hydration every 5 s during that repair.

**Test:** `TestThreeRepairedLossesAreSettledWithoutTheSourceOfAMove`.
