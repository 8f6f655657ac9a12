# CSI driver

All figures come from a shared machine with a load average of 80 to 350 on 32 vCPUs.

## Where to attach

Users of other stores wait minutes to hours for the volume of a dead machine. With `ControllerPublishVolume`, Kubernetes
waits six minutes for an unmount that never comes before it lets the driver attach elsewhere. Varve enforces one writer
itself, so the driver attaches in `NodeStageVolume` and declares `attachRequired: false`. The cost: nothing detaches the
volume of a dead machine, so `DeleteVolume` and a rollback apply the takeover rule too.

## When to take over

| Option | Verdict |
| --- | --- |
| Always force | The second pod of a rolling update would fence a healthy database. |
| Force if the liveness lease has expired | A node that lost only the catalog still serves I/O. A ping covers that. A node that is being upgraded is down too. |
| Also treat "connection refused" as a live machine | A node process that never returns would keep its volumes for good. |
| Require the Node's Ready condition to be false | Adds most of a minute after a forced deletion of the pod. |
| Lease expired for 5 s, no ping reply, and the kubelet's lease older than 15 s; else 5 min | Chosen. |

The rule runs in the node, not the driver, which could learn liveness only from a status call that asks every node.
Node killed or paused, to the mount elsewhere: 8.7 to 9.8 s in four runs. Power cut of a guest, to the replacement pod's
first read under real Kubernetes and software emulation: 23 and 24 s.

## When to format

`SafeFormatAndMount` of mount-utils formats when `blkid` finds nothing, which a zeroed superblock also causes. The root of
the time index records whether the volume ever held a non-zero block. That alone makes a volume unusable after an
interrupted `mkfs`. A marker block or a label could record "in progress", but neither notices a user who attaches the
volume by hand and writes elsewhere. So the flag is in the volume's record, and any other attach clears it.

The first version checked the history and then set the flag. Rereading it showed that a duplicate request, paused between
those steps, could set the flag after the format had finished, and the next stage would have formatted user data. The
update now requires the revision of the record whose root was examined.

## Rollback, past instants, adoption

A custom resource needs a CRD and roles of its own, and a VolumeAttributesClass is cluster-scoped, so a tenant could not
name a time. Annotations use the permissions on the claim. The rollback request is removed, under the claim's resource
version, before the restore: running it twice would discard newer writes, while a lost request only needs repeating.
An adoption annotation that named a volume would need an ownership check and a lock against two claims. Matching by
namespace and claim name gives both.

client-go with two API groups, the CSI stubs and the driver together grew the binary from 54 to 67 MB, and the resident
memory of an idle command from 34 to 38 MB.

## What went wrong

- Staging ran `resize2fs` every time, on the guess that it does nothing for an unchanged size. The takeover test hung for
  its whole 3 min timeout: e2fsprogs queries every mounted loop device, including the dead node's. The driver now compares
  the superblock with the device first.
- The file system was mounted on the staging directory itself. A container's private mount namespace keeps a copy of such a
  mount, so the detach is refused, and the kubelet removes the directory only after the detach. The driver now mounts on
  a subdirectory and removes it, which ends all copies. The test fails if that removal is left out.
- A guest panicked with `Oops: int3` in the page allocator when the kubelet created its first cgroup. The probable cause is
  QEMU 7.2 running code that the kernel is patching. The guests now create a cgroup while one CPU is online.

## Volumes that the kubelet forgets

Without VolumeAttachments, nothing reminds a restarted kubelet of a volume that it has unpublished and not unstaged. The volume stayed
attached to a healthy node, so no other could take it.

| Option | Result |
| --- | --- |
| `attachRequired: true` | Brings back the six-minute wait after a machine dies. |
| Unstage in the last `NodeUnpublishVolume` | Misses a restart between stage and publish, and makes a pod's termination wait for the cluster. |
| Scan the mount table | Misses a reboot, and cannot tell the driver's attachments from an operator's. |
| **A file per staged volume, and a sweep** | Chosen. `NodePublishVolume` stages again, so an early release costs only time. |

The delay after a stage is longer, because the specification lets a caller stage long before it publishes. `NodePublishVolume` had trusted the
staged mount whenever the volume was attached to its node, which also holds after the node and its holder have lost the device. It now compares
device numbers, at the cost of one more API call.

A call's deadline also killed `mkfs`, so a volume that needed longer never got a file system. Formatting now ends only with the driver, and ext4
initializes its inode tables lazily: a zeroed range is one history entry, but eager initialization sent one synchronous request per block group.
