# A bad sector under a running voter's database ended the node

Suspected by a model reading the code, and reproduced by another on ext4 over a disk with bad sectors, after evicting the database from the page cache.

**Cause.** bbolt reads through a mapping, so the error is a `SIGBUS` on one of etcd's goroutines. Go recovers from that only on a goroutine that has asked for it.

**Fix.** The voter locks the database's pages in memory, and repeats that within 250 ms after the database has grown or was replaced. The next start finds the bad sector, and replaces the replica.
etcd's own option was rejected: it has no limit, locks the file's holes too, and makes a refused lock fatal.

The goroutines that read old pages also recover from the fault, and fail only the member: those of requests, of the applier and of compactions. The applier closes the database first, because a deferred call of etcd marks the interrupted entry as applied.

**Cost.** Up to an eighth of the memory budget cannot be evicted. The pages beyond that are not locked, and neither are new ones beyond `RLIMIT_MEMLOCK` in a process without `CAP_IPC_LOCK`, which logs a warning. The unit and the chart run with that capability.

The catch-up of watches is restarted under the same guard before the member starts, and the voter makes the periodic commit itself.

**Open.** etcd's version monitor reads one page every 4 s, and its last commit at a stop reads a few. Neither has a frame that could recover, so they still end the process if such a page is unlocked, evicted and unreadable.
A wrapper of the backend was rejected: etcd replaces the backend with each snapshot, and a compaction reads that field without a lock.
Locking all of a database of up to 8 GiB would exceed the memory budget.

**Test.** `TestGrownDatabaseIsLockedInMemory`, `TestUnreadableDatabasePageStopsOnlyTheMember`.
