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

Pinging an unlisted writer was rejected: the address comes from the same view, so the ping would always fail.

## Suspicions that were wrong

- A transaction above the limit of 4,096 operations. The largest stages 256 snapshots of a move. Backups use one transaction per record.
- A listing or a watch that outlives the 30 s of etcd history. Both start again at a new revision.
- A format after a rollback to an empty instant. A restore keeps the root's mark that it has held data.
- A format over writes that are only in a dead writer's log. The check recovers and publishes the log first.
- A pack closed during an asynchronous direct read. The kernel holds its own reference to the file.
- A direct read of a range with dirty pages. `RWF_NOWAIT` fails it, and the buffered read follows.
- A scrub of snapshots without pins. It can put garbage again, which the next cycle deletes, and it reports nothing without a pinned walk.
- `--takeover-delay 0` turning a guarded detach into a plain one. The driver refuses that value.

## Limits that remain

- Commits wait while the catalog has 8 GiB in use; 10,000 volumes that each publish 1 KiB a second keep an estimated 0.6 GiB. The voters enforce
  that themselves. etcd's `NOSPACE` alarm counts free pages, so disarming it would need a defragmentation that blocks each voter.
- The election backoff reads two private fields of etcd 3.7, which has no way to change the tick of a running member. Its `raft.status` variable
  describes only the last member of a process. `TestPrivateTickerOfEtcdDrivesElections` fails if the fields or their effect change.
- Between an interrupted `mkfs` and its retry, a write through that same attachment counts as part of the format. Any other attach ends that state.
- A second `NodePublishVolume` at another path succeeds in mode `SINGLE_NODE_WRITER`, because older kubelets send that mode for `ReadWriteOnce`.
- `NBD_CMD_FLAG_NO_HOLE` reserves nothing. Every write takes new space, so no reservation could keep a later write from failing.
