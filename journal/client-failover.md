# Client failover

## Problem

A paused node accepts TCP connections and never answers, and a node that is cut off from the catalog answers but can finish nothing.
A forced attach is needed exactly then, and should take 2 s at most. Moving a request to another node creates a second problem: the
first node may resume later and execute it. A stale `restore --force` would fence the next writer and roll back its writes.

## Options

These were compared by reasoning; only the last was built.

- **gRPC's `pick_first` with keepalives.** A grpc-go client pings every 10 s at the fastest, and a partitioned node passes them.
- **A timeout per attempt.** No value suits both an attach and a scrub, or a recovery that rightly waits for a node.
- **Hedging the request.** Fast, but every slow mutation runs twice.
- **Request IDs in the catalog.** Exactly once, at the cost of a record per command, and of an expiry that a long pause outlasts.
- **Hedged pings, one request, and a precondition.** Pings go out 25 ms apart and include a linearizable catalog read. The request goes to
  the first ready node, and moves only if that one fails a ping *and* a better one exists, so overload alone never restarts work.
  Fencing requests carry the volume's ID and epoch, which the transaction that raises the epoch checks.

## Measurements

Five processes on loopback, data in tmpfs, on a 32-core machine shared with other work (load average above 300). Whole command, 20 runs.

| Command | Median | Maximum |
| --- | --- | --- |
| `version` (process start alone) | 60 ms | 117 ms |
| `volume show`, all nodes running | 98 ms | 155 ms |
| `volume show`, two of five endpoints under SIGSTOP | 97 ms | 144 ms; 293 ms for one run directly after the signal |

`cluster status` took 1.6 s with two nodes paused and 2.6 s without a quorum (the slower of two runs each). It waits 1.5 s for each
node's own report, because membership shows a dead node as up for 3 s. One `restore --selector` of 1,000 empty volumes, 30 of them
attached, took 10.4 s on six nodes, 4 s of it for the check pass.

## What went wrong

- "15m ago" means a later instant at each retry, and another one for each volume. The CLI fixes it once, from cluster time.
- The check pass before a restore used the dry run, which also compared the two images. Counting changes is now a separate flag.
- A node that served its own removal could exit before replying, and the repeated request then found no such node. The client notes
  first whether it was a member.
- Without a quorum, the timeout error first said only that the request had not finished. It now names the missing quorum.

## Delayed duplicates of other requests

At first only attach, detach, restore and delete were protected. A node that was paused in the middle of a snapshot deletion or a purge
could apply it on resuming, to a newer object of the same name. Preconditions for each of ten methods would have repeated the mechanism ten times,
so the rejected request IDs came back in a cheaper form: only a *repeated* attempt writes a record, and every transaction of an earlier attempt
compares it. Failovers of these rare commands are few enough that the records need no expiry.
