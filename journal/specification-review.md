# Review against NBD, CSI, etcd and the kernel

The method was to read the code. Only the faults were tested; the rest is reasoning.

## Faults

| Fault | Cause | Fix |
| --- | --- | --- |
| A CSI takeover or delete could fence a healthy writer at once | A node that the cached membership view did not list counted as dead, with no delay and no ping. A view can lag behind a registration. | Absence is a refusal. A drain requires a node without attachments, and a destroyed node keeps its record. |
| A new data, voter or configuration directory could vanish in a power loss | `MkdirAll` without a sync of the parent. The crash tests start from a directory that exists. | `fileio.CreateDirectory`, and a test that traces `fsync`. |
| A salvaged catalog could allow `mkfs` over user data | A lagging voter's record has the formatting flag and an open segment, and that segment has the user's later writes. | A restore clears the flag. A format that was really interrupted then fails to mount, and the claim must be created again. |
| Expanding a volume that already exceeded `limit_bytes` gave `OUT_OF_RANGE` | Both expansion calls used the range check of `CreateVolume`. | They succeed, as CSI asks. |
| `cluster salvage` of a voter that crashed while it installed a Raft snapshot returned the database from before the snapshot | It treated that state as an unreadable log. | It reads the received database. |
| `cluster salvage` with a damaged log succeeded without the last 30 s of commits | It only logged a warning, although another voter may have had them. | It refuses, unless `--accept-damaged-log` is given. |
| A record of `varve verify` could lack writes after its machine lost power, which a resumed run would report as violations | The file was never synced. This was found by reading, and not reproduced with a power loss. | A record that `--out` names is synced once before each burst. A sync before each request would have ended the pipelining. |
| `verify --resume` left volumes and snapshots behind | It knew only the volumes with a scan and no later delete request, and none of their snapshots. | It deletes the others, and all inherited snapshots. |
| A timeout blamed the catalog's quorum when the node had only stopped answering | A failed ping counted as a ping that reports no quorum. | The message distinguishes them. |
| `go test` reported process-level tests as cached after a change to the product | The harness imported the product, but the linker drops unused code, and the cache also matches on the test binary's content. | The harness opens the product's directories. |
| A loop device whose backend stopped during a resize had size 0 until its next growth | The stop kills the child. Recent loop drivers then fail to get the FUSE file's size, and use 0. A repeated resize has the same limit and changes nothing. | The kernel keeps the size itself (`FUSE_WRITEBACK_CACHE`, attributes that do not expire). `fstrim` of 2 TiB: 4.8 to 5.8 s before and 5.0 to 6.3 after, in three alternating runs at a load average of 50 to 80, which include the move of the discard check below. |
| The same event deadlocked kernel NBD | [Below](#the-resize-of-a-kernel-nbd-device). | Partial. |
| A reconnect could wait forever after the kernel had ignored its socket | It then wrote `io_timeout`, which freezes the queue in some kernels. Found in the source; Debian's 6.12.124 does not freeze there. | It writes only a different value. |
| A read-only CSI publish was writable outside the driver's container | A bind mount propagates, but the remount that follows does not. | `mount_setattr` precedes `move_mount`. |
| A device could skip a discard while an earlier write through the NBD socket was unacknowledged | The device counted only its own writes. Found by reading. | The volume's writer decides. |
| Without direct I/O, a restart could count a log entry whose sync had failed as a copy | Its pages stay in the cache, marked clean. The test shows the cached read, and injects no failed sync. | The load evicts them first. |

Pinging an unlisted writer was rejected: the address comes from the same view, so the ping would always fail.

## The resize of a kernel NBD device

From Linux 6.9, `nbd_set_size` waits for the requests in flight while it holds the lock of generic netlink. If the socket closes then, those
requests wait for a new one, which waits for that lock. A guest with Linux 6.12 showed both stacks, and only a reboot ends that state.

A resize now first freezes the queue through sysfs, which does not hold that lock, so I/O that is already stalled waits there. If the backend stops
during the driver's own wait, the socket stays open, and the requests in flight fail. A node process that is killed during that wait still causes the deadlock.

| Rejected | Reason |
| --- | --- |
| A driver timeout during the resize | It would fail slow requests with no crash. |
| A process that relays the requests during the resize | It dies with the node's container. |
| Loop devices from Linux 6.9 | Every device would depend on the holder, and a restart of both processes is far more likely. |
| A loop device with a size limit on an NBD device of constant size | It should remove the deadlock, but adds a layer to every request. Not built or measured. |

## Suspicions that were wrong

- A transaction above the limit of 4,096 operations. The largest stages 256 snapshots of a move. Backups use one transaction per record.
- A listing or a watch that outlives the 30 s of etcd history. Both start again at a new revision.
- A format after a rollback to an empty instant. A restore keeps the root's mark that it has held data.
- A format over writes that are only in a dead writer's log. The check recovers and publishes the log first.
- A pack closed during an asynchronous direct read. The kernel holds its own reference to the file.
- A direct read of a range with dirty pages. `RWF_NOWAIT` fails it, and the buffered read follows.
- A scrub of snapshots without pins. It can put garbage again, which the next cycle deletes, and it reports nothing without a pinned walk.
- A lost edge between the poller's nested epoll sets. `EPOLL_CTL_MOD` polls again, and each leader ends with it.
- An I/O error after a crash in the middle of a read reply. The kernel's NBD driver resends that request.
- A skipped discard of a block that has only a patch. Listing extents includes patches.
- `--takeover-delay 0` turning a guarded detach into a plain one. The driver refuses that value.

## Limits that remain

- Commits wait while the catalog has 8 GiB in use; 10,000 volumes that each publish 1 KiB a second keep an estimated 0.6 GiB. The voters enforce
  that themselves. etcd's `NOSPACE` alarm counts free pages, so disarming it would need a defragmentation that blocks each voter.
- The election backoff reads two private fields of etcd 3.7, which has no way to change the tick of a running member. Its `raft.status` variable
  describes only the last member of a process. `TestPrivateTickerOfEtcdDrivesElections` fails if the fields or their effect change.
- Between an interrupted `mkfs` and its retry, a write through that same attachment counts as part of the format. Any other attach ends that state.
- A second `NodePublishVolume` at another path succeeds in mode `SINGLE_NODE_WRITER`, because older kubelets send that mode for `ReadWriteOnce`.
- `NBD_CMD_FLAG_NO_HOLE` reserves nothing. Every write takes new space, so no reservation could keep a later write from failing.
