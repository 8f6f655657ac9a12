# The chart on failing machines

## A dead machine blocked upgrades

The DaemonSet controller counts the pod of a dead machine as unavailable, and no kubelet ever confirms its deletion. With
`maxUnavailable: 1`, no other node was updated.

| Option | Result |
| --- | --- |
| `maxUnavailable: 2` | Restarts two nodes at once in a healthy cluster, and two dead machines of 400 block again. |
| `OnDelete`, with our own rollout | `helm upgrade --wait` and `kubectl rollout status` stop working. |
| The controller patches `maxUnavailable` | Competes with Helm for the field. |
| **The controller force-deletes that pod** | Chosen. The machine's `NoSchedule` taint then takes it out of the count. |

The deletion needs both the kubelet's lease and Varve's membership to say that the machine is down. On the lease alone, a partition of the API
server would restart every node when it heals. The holder's pod is never deleted, so a machine that was only cut off keeps its devices.

## Other choices

- The pods tolerate every `NoExecute` taint, but not every `NoSchedule` taint: that would make control-plane machines storage nodes, and recreate
  the pods of dead ones.
- A DaemonSet restarts a process that exits with 0, so a drained node joined again. Refusing to start would leave a pod that is never ready and
  blocks upgrades, so it idles.
- The downward API of Kubernetes 1.34 has no node labels by default. An init container reads the zone and saves it in the data directory. The node
  gets no token, and starts without the API server.
- A `--capacity` cannot protect a shared disk, because images and logs grow too. The limit is therefore on free space.
