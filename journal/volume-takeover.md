# Takeovers, barriers and maintenance

The lease and its wait are reversed by [Paused machines](paused-machines.md).

## Problem

A forced attach must take under 2 s, and a restore or a detach plus attach under 1 s, but waiting out a read lease alone takes 550 ms.
A rejected command must fence nobody, although the instant that it names may still be in a live writer's log.

## The lease wait

The wait starts when the seals are in, and the tail is loaded or destaged during it. The fenced node is also asked to stop its writer,
and its reply ends the wait. Trusting every reply is wrong: after two takeovers in quick succession the middle node answers at once,
while the first writer still has a lease. A reply counts only from the process that opened the newest segment, in the epoch just fenced.

At first the request was sent only in that case. A test then showed a fenced writer, cut off from the catalog only, whose I/O waited
instead of failing. It is now always sent.

The tail is loaded before the first write. Loading it lazily would need a separate read for the last stamp, and would gain only when
loading takes longer than the lease wait. The tail is at most 128 MiB plus one request; that worst case is not measured.
[Longer tails](log-tails.md) later replaced this with a load of the headers.

## Validation

A restore first runs a barrier and pins the root, for every volume, exactly as a clone does. Only then does it raise any epoch.
Checking the range and pinning after the fence would save one publish, but a trim in between could reject a command that has fenced.

A barrier without the writer closes and publishes the log under the same epoch, and the writer later resumes. Both ways are safe, so
the choice can rest on timeouts: 500 ms without an answer to a ping, or 5 s without a result. The first version had only the pings,
and a writer that answered them but could not reach the catalog blocked detach and forced restore indefinitely.

## Maintenance

If each of 1,000 nodes listed 10,000 volumes after a failure, etcd would serve 10 million records. One node lists them, after each
membership change and every 5 to 60 s, and sends each volume's work to its owner by rendezvous hashing.

## Measured

Whole commands in milliseconds, on five processes with data on tmpfs, for a thin 2 TiB volume with 6 MiB unpublished. The shared
32-core machine had a load average of 200 to 300, and `volume show` took 45 to 126 ms. Five runs each, three for the killed node.

| Command | Median | Range |
| --- | --- | --- |
| Detach, then attach elsewhere | 303 | 265 to 641 |
| Forced attach, live writer (lease surrendered) | 163 | 153 to 361 |
| Forced attach, killed writer | 672 | 645 to 690 |
| Forced attach, paused writer | 912 | 895 to 1,181 |
| Forced restore, live writer | 276 | 247 to 485 |
| Restore, detached | 144 | 115 to 303 |
| Clone of a live volume | 185 | 168 to 312 |

Surrender thus gains about 500 ms. A detach or restore of a paused writer's volume adds 700 ms of pings to the lease wait, and so exceeds 1 s.
