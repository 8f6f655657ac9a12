# 512-byte sectors

## Problem

Devices had sectors of 4,096 bytes. An XFS image with the usual 512-byte sectors did not mount after an import, a GPT was searched for at the wrong
offset, and 512-byte `O_DIRECT` failed with `EINVAL`. The data path already took any offset and length, because the NBD socket does.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where the size lives | A flag of `attach`; the index root; the catalog record | The record. A flag can be forgotten at a failover, after which the partitions vanish. The root would need a new page format for a value that never changes. |
| A peer at cluster version 1 | Move, and lose the size; refuse | Refuse before the fence. 0.1.0 reports only a protocol number, so the source repeats the check at version 1 to learn whether that was the cause, and then says so. |
| A repeated `volume create` across the upgrade | Compare with the default; accept either size | Accept, unless a size was given. Otherwise every idempotent script would fail once. |
| Physical size 4,096 | The NBD and loop drivers copy the logical size. `dm-ebs` can differ, but has a write-back cache and is a second kernel object. | Not advertised. The CSI driver passes 4 KiB to `mkfs`, and the socket still has a preferred size of 4,096. |

## What else had assumed whole blocks

- The overlay of a view refused partial blocks. XFS replays its log in sectors, so such a view would have failed to attach. The overlay now completes a block from the volume.
- The generated partition table of a kernel NBD disk counted in blocks.
