# Counting processes instead of addresses

## Problem

Release 0.1.0 dialed a name's address and accepted any process with a node certificate, which all nodes share. It also kept a connection
when the name's record changed. Restart three nodes at each other's addresses, and a writer's connection for one name leads to another node for good.
That process acknowledges two of three copies, and the status is healthy. `TestWritesAfterRotatedAddressesSurviveTwoLostMachines` gets
a read error on 0.1.0, and fails in 3 of 3 runs with the seeded defect `skip-identity-check`. The fault campaigns never changed who a node was.

## What to compare

| Option | Verdict |
| --- | --- |
| A certificate per node | Not built. It changes the installation, and a clone has the certificate too. |
| Catalog, name and directory ID | Not enough: a clone has all three. |
| Also the boot ID of the membership record | Chosen. The catalog has one per name, so only one process can count, and a boot ID implies its directory. |

Requiring the boot ID for everything would hide restarted nodes from a status without a quorum, because they cannot register.
So each method states the match that it needs, and the default is the strictest.

A server cannot simply compare a caller with its own view, which lags: it would refuse each restarted node for a while, and for as long as it is cut off from
the catalog. The caller therefore sends the revision of its registration, and only a view that is at least as new refuses it.

## Where to compare

An identity in each request would cost bytes on every append, and a format change in every protocol. A handshake costs one round trip per connection,
after the TLS handshake. A request then pays an atomic load and a pointer comparison; the comparison of identities runs once per connection and view.

The membership agent updates the endpoint before it publishes a snapshot. With a watcher instead, code that had read a new boot ID could still reach the old process.

## Peers of 0.1.0

The handshake is a method, because 0.1.0 closes a connection at an unknown frame kind but answers an unknown method. Queued requests wait for its reply,
since an old server would execute them. Candidates for identifying such a server, from reading its code:

| Method | Problem |
| --- | --- |
| `node.report` | Has neither name nor boot ID |
| `log.open`, `log.copy` | Return the boot ID, but create a segment |
| `repair.report` | Returns it, with a figure for every partition |
| `log.seal` of segment 0 | None: it changes nothing, and is "complete" only from the given boot. Chosen. |

An old caller does not say whom it means, so a server refuses it while another record has the server's address. The first version checked only the
current view, and missed a connection that was opened during such a period and used after it. The server now counts the changes.
With real 0.1.0 binaries, the rotation lost nothing in 3 runs with an upgraded writer and old servers, and in 3 runs with only the rotated nodes upgraded.

## Two processes under one name

0.1.0 took an equal address as proof that the predecessor had exited, which is false for a clone. None of the first three options was built.

1. **Wait for the liveness record to expire.** Each crash would cost 3 s, and a power loss of many machines up to 30 s, because the timeout grows with the number of silent nodes.
2. **Probe the recorded address.** A clone with the same address reaches itself.
3. **Record the last boot ID in the directory.** A clone has it too.
4. **Lock IDs, and otherwise a claim.** Chosen. Holding the same directory lock or port in the same running kernel proves the exit. Without that proof,
   the new process marks the liveness record, and a running owner has 2 s to clear the mark. No view changes meanwhile.

`varve dev start` of a killed non-voter, alternating the binaries at a load average of about 30 on 32 cores:

| Directory | 0.1.0 | Now |
| --- | --- | --- |
| The same, 5 runs | 164 to 222 ms | 162 to 217 ms |
| Emptied, 3 runs | 156 to 221 ms | 148 to 179 ms |

A machine that reboots while its record is still up, as after a power loss of the whole cluster, registers 2 s later than before.

## What the audit found besides

- A log recovery kept "I lack that record" by name. A node that first started without its disk was never asked again, and the recovery then reported a loss that had not happened.
- A node of another catalog under the same authority, at a gateway's address, answered "not paired", which hydration takes as final. A peer's record now has its catalog ID.
  Links also kept their connections after a new pairing.
- An extra disk whose identity could not be read was logged as skipped, and still given to the block store.
- Leases, quorums, clock samples, broadcasts and the failover ping count one reply per name, so the connection check is all that they need.

A node without `--name` still derives it from its address, and refuses a directory of another name. Taking the name from the directory would make swapped
disks move attachments between machines without notice.

The API client still trusts any node of its authority. Its configuration is written before the catalog exists. Pinning the first catalog in memory would not help the CLI, and would
bind a CSI driver that starts at the wrong time to the wrong catalog.
