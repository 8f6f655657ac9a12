# The poller under faults

Handling a message on the thread that received it saves a wake-up, but whatever blocks that thread also blocks the
connection. A review of those paths found the faults below. The last one made an existing test fail intermittently;
the others came from reading the code.

| Fault | Decision | Rejected |
| --- | --- | --- |
| `io_submit` can block on a frozen file system, the journal or a full disk queue. It ran on the log lane's reader, and so delayed that peer's leases, seals and move requests. | `Append` only queues. The submission is a detached task, which runs on the same thread once the reader has no more input. That puts one `read` before it. The loopback connection has a second worker for the same purpose. | `RWF_NOWAIT` does not cover a freeze, and refuses a write that must update the file's time. A submitting goroutine restores the wake-up. |
| A fetch could read the local disk inline on a later attempt, which runs on a peer's reply reader. The local disk is tried last exactly when it is slow. | Only the first attempt reads inline. | |
| A write to a full socket duplicated the descriptor, so `EMFILE` ended an established connection. | The writer selects `EPOLLOUT` while it waits, and the leader notifies it. | A permanent duplicate in Go's poller would wake that poller for each input. |
| An event could start a reader before its socket had moved, and `RunDetached` then used a nil source. | The source starts with an event that `Serve` owns. | |
| From Linux 4.13 until commit d9c10e5b8863 in 4.16, an asynchronous `RWF_DSYNC` write on ext4 syncs in atomic context, and can hang the machine. | Kernels before 4.16 use blocking commits. | |
| A failed `TryRead` continued outside the connection's limit of read workers. | It enters the workers' queue. | |

## Durability

With `IOCB_DSYNC`, `fs/direct-io.c` defers the completion until after `fsync`. `fs/iomap/direct-io.c`, which XFS and
newer ext4 use, sets `IOMAP_DIO_NEED_SYNC`, and omits the flush only if the whole write passed through the device's
cache. Kernels before 4.13 refuse the flag as a reserved field. The tests check that the flag reaches the kernel; they
do not cut power. On loop devices under Linux 7.3, the flush count rose before the callback for 200 of 200 writes, on both
ext4 and XFS.
