# A bad sector under a running voter's database ended the node

Suspected by a model reading the code, and reproduced by another on ext4 over a disk with bad sectors, after evicting the database from the page cache.

**Cause.** bbolt reads through a mapping, so the error is a `SIGBUS` on one of etcd's goroutines. Go recovers from that only on a goroutine that has asked for it, and etcd has no hook for that.

**Fix.** The voter locks the database's pages in memory, and repeats that within 250 ms after the database has grown or was replaced. The next start finds the bad sector, and replaces the replica.
etcd's own option was rejected: it has no limit, locks the file's holes too, and makes a refused lock fatal.

**Cost.** Up to an eighth of the memory budget cannot be evicted. The pages beyond that remain exposed, and so do all new ones beyond `RLIMIT_MEMLOCK` in a process without `CAP_IPC_LOCK`, which logs a warning. The unit and the chart run with that capability.

**Test.** `TestGrownDatabaseIsLockedInMemory`.
