# Mounting a view of the past

## Problem

ext4 and XFS make an `fsync` durable in their journal, and write the metadata to its final location much later. A read-only device cannot
replay a journal, so release 0.1.0 documented `noload` and `norecovery`. Both mount without an error. In
`TestViewOfAMountedFileSystemHasAllSyncedFiles`, both showed 0 of 40 synced files. A backup taken from such a view was silently incomplete.

## Options

| Option | Verdict |
| --- | --- |
| Document a clone instead | Existing scripts stay wrong. A clone needs a name, pool space and a cleanup. |
| A writable device with a scratch overlay | A plain mount works, but existing scripts stay wrong, the device is no longer read-only, and a user's writes vanish. |
| Replay in user space | `e2fsck -E journal_only` can, but XFS has no such program. |
| The node replays into an overlay, and presents the result read-only | Chosen. The old and the new mount options are both right. |

Only the last was built. Its cost is that the device can differ from the instant's bytes, and that the node's kernel parses the file system at the attach
instead of the mount. The NBD socket has neither property.

## Details

- The replay uses a temporary writable device, whose key names no attachment. The usual pruning therefore removes it after a crash.
- It is first mounted with `BLKROSET`. Only `EROFS` leads to a replay, so a clean or unmountable image stays exact. A third mount confirms the result,
  because an unmount reports no error.
- The overlay is a file, because a mounted view survives a restart of its node, and a second replay need not give the same bytes.
- Release 0.1.0 would resume such a device without its overlay, so replays start with cluster version 2.
- ext4 names an external journal by device number in its superblock. A replay would write to the live journal, so it is skipped.

With 3,000 files synced one by one on XFS, the overlay had 3.8 MB, and the attach took 7.4 s on a loaded machine. The node was then killed 0.1 to 0.7 s into
eight such attaches. Each repetition showed all files, and left no device or overlay behind.
