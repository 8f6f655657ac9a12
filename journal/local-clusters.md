# Local clusters: ports and process identity

Fault tests kill nodes and restart them on the same address, while other tests create clusters in parallel.

## Ports

| Option | Outcome |
| --- | --- |
| Bind port 0 and keep the number | The port is ephemeral, so any outgoing connection can take it while the node is down. |
| Random block outside the ephemeral range, checked by binding | A stopped node's port looks free. With 20 clusters of 10 ports in 22,000, the chance of an overlap is about 15% (calculated). |
| A random 127.x.y.z address per directory | No shared state, but proxy exceptions and port forwarding usually cover only 127.0.0.1. |
| One cursor per user under `flock`, plus the bind check | Chosen. A port is offered again only after about 2,200 five-node clusters. |

Two users can still collide on a stopped node's port; `dev up` then fails with the node's bind error.

## Process identity

A supervisor process could be killed by the same tests, so there is none. A PID alone can be reused, so the record also
holds the start time and the boot ID, and signals go through a pidfd that is opened before they are compared.

A zombie counts as exited, because containers often have no process that reaps orphans. But a killed process shows as a
zombie as soon as its main thread ends, while other threads still hold its ports and file locks, so the thread count must
be 1 too. For the same reason `dev start` directly after `kill -9` cannot trust one check: it polls until the old
process either answers or is gone.

A lock held through an inherited descriptor would avoid `/proc`, but the node's child processes would inherit it.
