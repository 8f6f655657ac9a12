# Two halts of a failed catalog member raced with etcd's close of its database

**Symptom.** Under the race detector, `TestUnreadableDatabasePageStopsOnlyTheMember` failed in one run of CI, and then five times in nine runs of its five cases.

**Cause.** The goroutine that faults and the supervisor both halt the member. The supervisor's `Close` returned at once because the other had begun, and it stopped etcd,
whose own close then read a descriptor that was still being closed. An earlier fix had covered only the two halts' race with each other.

**Fix.** A mutex orders the halts, and only the first touches the database. Ten runs then passed.
