# Block devices that outlive the node process

## Problem

A mounted file system must survive a crash or upgrade of the node. A FUSE connection ends with its last descriptor, and
a request that a dead server has read is never answered. Kernel NBD fails requests when its socket closes.

## Who serves FUSE

| Option | Cost |
| --- | --- |
| A helper process serves FUSE and is an NBD client of the node | Each request also pays for the socket. The helper has real logic, so it needs upgrades, and surviving those needs a holder and a resend anyway. Not built. |
| **The node serves FUSE, and a holder keeps a copy of the descriptor** | Needs `FUSE_NOTIFY_RESEND` (Linux 6.9). |
| The same, with requests read into shared memory instead of resent | Works on older kernels, but is a second recovery protocol, for old kernels without the nbd module only. Not built. |

With the second option the device costs 40 to 105 µs more than the socket at depth 1, and is at most 10% slower at depth.
go-fuse's server could not be used, because it must receive `FUSE_INIT` itself, and it takes a goroutine per write where
the volume wants writes started in a batch and then dispatched.

## Decisions that followed

- **Control calls run in a child.** `LOOP_CONFIGURE`, a queue freeze and the last close of a device all wait for I/O.
  A node killed inside one would wait for its own reply for good, holding its port and directory lock. This came from
  reasoning about the kernel, and was not provoked.
- **The kernel is the only record.** The label in sysfs names node, volume and attachment. There is no state file
  to disagree with the kernel after a reboot or an emptied data directory.
- **Only the catalog ends a device.** A writer also stops when its attachment continues in a new epoch, so "fenced"
  and "closed" suspend the device. It is removed once the catalog no longer has the attachment.
- **Names are counted, not taken from the lowest free index.** Otherwise a script that remembers `/dev/nbd0` of a
  fenced volume would format the next one.
- **No mount point.** `fsmount` without `move_mount` leaves nothing to unmount or to leak into other namespaces.
- **The FUSE file has a constant size of 2^62,** and the loop device a size limit. The kernel discards a `GETATTR` reply
  that races with a write, so growth under load could have left the file short.
- **NBD: driver timeout 0, block-layer timer 2 s.** The driver resends the requests of a replaced socket only when their
  timer expires, by default after 30 s. Its own timeout attribute would shorten that too, but would also close a healthy
  socket under any slow request. The price is a kernel log line per waiting request every 2 s.

## Tuning

Alternating runs on tmpfs, on a shared machine.

| Change | Result | Kept |
| --- | --- | --- |
| Idle read workers instead of a goroutine per read (load average 140) | Depth 32: 16,700–17,800 to 25,600–31,600 reads/s, node CPU 93–96 to 71–77 µs per read. Depth 1: within noise. The device had been 27% behind the socket and is now level. | Yes |
| `read_ahead_kb` 128 to 512, 1,024 or 4,096 | Buffered scans: no consistent gain. Random `mmap` faults: 1,150/s down to 510, 350 and 270. | No |
| `wbt_lat_usec` 2,000 to 0 | Buffered random writes: 8,300–8,900 to 11,300–13,500/s. Reads beside them: 540–590 down to 350–470/s. | [Later](device-queue.md#queue-settings) |

Buffered scans looked like the worst gap, and the guess was too little readahead. It was wrong: at any setting they ran at
either about 300 or over 1,000 MiB/s. In a slow run fio spent 97% of its time in the kernel, against 17% in the next one,
while the node's CPU time was about equal. The cause is the virtual machine, which reports its free pages to the host and faults on
their next use. Writing zeros to tmpfs ran at 301 MB/s, and at 1,500 when repeated at once. A reader that drops the page cache behind it reuses its pages:

| Cold scan in MiB/s, three runs on 8 vCPUs | New pages | Reused pages |
| --- | --- | --- |
| A file on the local disk, without Varve | 370 to 433 | 2,430 to 3,200 |
| The device, whose direct scan at depth 1 reaches 509 to 589 | 270 to 275 | 520 to 636 |
| The same with `read_ahead_kb` 2,048 | 243 to 286 | 558 to 652 |

## fstrim

ext4 sends one discard per block group and waits for it, so an empty 2 TiB file system took 16,384 commits. No queue limit merges them. The writer now
answers the discard of an unallocated range as it would a read. Six runs per row on 8 vCPUs, alternating with the first row, with mount and unmount:

| Version | Seconds |
| --- | --- |
| Each discard is committed (twelve runs) | 13.5 to 26.4 |
| Unallocated ranges are skipped | 5.0 to 10.3 |
| Also no snapshot of a batch that lies outside the range | 4.8 to 7.1 |
| For comparison, 16,384 direct reads of holes (one run) | 2.7 |

`mkfs.ext4` went from 0.6–1.2 s to 0.4–0.5 s. The check waits on the serving goroutine, for at most 1 ms: a discard that another goroutine logged later could
follow its own resent copy and newer writes. The check began in the device layer. It is now in the volume's writer, which
knows the unacknowledged requests of every connection, so NBD socket clients get it too.

## Stalls in the emulated guest

On kernel NBD, I/O stalled for 13 to 43 s after a restart of the node, which suggested the 30 s request timer. It is not: `io_timeout` stays 2,000 ms,
and I/O resumed within a second of the kernel's "reconnected socket". Five nodes share four emulated CPUs, and use half of them when idle. Of a stall of 22 s,
9 s passed until the node was ready, and 13 s until it had recovered the log and reconnected. In two profiled restarts it was 77% and 93% busy, with SHA-256 and TLS in software.
With the other nodes outside the guest, `systemctl restart` took 5 to 8 s until I/O had resumed and the cluster was healthy, with either driver.

The guest has no CPU to spare. In one run each, 0.2 and its successor used 61% of it when idle, and took 18 and 21 s from a node's crash to the next write. TLS handshakes were 27% of a surviving node's time.
While compilers shared the four host cores, the catalog needed three minutes to readmit a crashed node, and the resize test timed out. With idle cores, its twelve crashes took about 30 s each.
`-cpu max` and `mitigations=off` gained nothing.

## A crash during a resize on kernel NBD

The driver freezes the queue for a resize, with its configuration lock and that of generic netlink held. Requests of a dead server waited for
a new socket, which needs those locks.

| Option | Result |
| --- | --- |
| Request and dead connection timeouts of 20 s during the resize only | The first choice, and wrong as the only one: in the guest the wait ended 24 s after the socket closed, but the write in flight failed. It remains for devices from before cluster version 2, which cannot gain a partition while mounted. |
| A timeout that requeues | In the source of 6.12, a requeued request keeps its reference to the queue, so the freeze still waits for it. |
| A queue that is already frozen when the resize starts | A write to sysfs freezes it without those locks, but only until it has drained. |
| A loop device on a constant disk | Its resize holds only its own mutex, so it would be correct. But each request passes through a worker thread, and the resize flushes and freezes the device. Not built. |
| dm-linear on a constant disk | No thread, but another module, udev rules, and a second kernel object to find and remove after a crash. Not built. |
| **A partition of a constant disk** | `BLKPG` changes its size without a freeze. A request costs an addition in the kernel, and a range check and a subtraction in the node. The partition ends with the disk. |

A rescan deletes a partition that no table names, and udev rescans whenever a program closes the disk after opening it for writing. The node therefore generates a GPT with the present size.
`partx --update` reads that table through the page cache, which lasts while the partition is open, so a resize drops the cache first.
The price is the suffix `p1`, and that the kernel no longer presents a table inside the volume, which it never did on loop devices.
The label has a new version, because 0.1.0 would serve such a disk at the wrong offset.

With one node in the guest and five outside, the node was killed in 14 resizes of a mounted ext4 under a verifying fio: 10 times while its resize process ran, 4 times before the size had changed,
and once for 50 s. No request failed. With all five nodes in the guest, the first run timed out while the host's load average was about 200 and single log commits took up to 7 s. A second run sampled the device's counters:
it fell below one request per second while the host's load rose to 650, and returned to over 100 when that fell.

For a whole disk, the driver applies a message's timeouts after its size, so the resize message itself restores them, even if its sender was killed. Setting a timeout also
resets the block layer's timer, which is how a reconnect recognizes a crash between the two messages.

## What failed

- Deleting the node of a still-open loop device from a goroutine leaked it after `dev down`. The PostgreSQL failover test
  found that. A detached process now waits for the last close.
- The QEMU guest crashed twice with `Oops: int3` while its kernel patched code on several emulated CPUs. Booting on one
  CPU was not enough, because under load the clock source watchdog patched it again. `tsc=reliable` removes that cause.

500 attach cycles across two nodes ended with fewer descriptors (186 of 198) and goroutines (546 of 593) than they began
with, the same processes and mounts, and no FUSE connection. Each device was seen to disappear. Two unbound loop nodes
that had never served I/O did appear on the shared machine during that run. The likely cause, unconfirmed, is another
program that opened a node during its removal, which makes the kernel create it again.
