# Credentials, revocation and the audit log

## Problem

History protects against ransomware only if a stolen credential cannot destroy it. None of these choices was measured; they follow
from that requirement.

## Where the authority's key lives

In the catalog, it would let nodes renew their own certificates, and root on any voter would then be an administrator who cannot be
revoked. It stays with the administrator, so issuing is offline. The price is manual rotation, with warnings from 30 days before.

## What destroys history

Shortening retention is the obvious way. Three more appeared while writing the role table: releasing a hold, purging a deleted volume, and
deleting a snapshot that is older than the retention. All are reserved for administrators. The CSI specification requires snapshot deletion,
so the driver may delete those named `csi-...`. Recording a creator in each snapshot would be more exact, but would change a stored format.

The hold requests first had a field `hold`, so the empty request *released* a hold. The field is now `release`, and the default is the safe action.

## Revocation

Checking only at the handshake would leave a stolen credential working on its open connections. The API checks every request, which also lets
it state the reason. For the other services the port closes the connections. Those services take the `*tls.Conn` itself, so no wrapper can observe
`Close`, and the port tracks them through weak pointers. Nodes only ever add to their list, so restoring an older catalog revives no credential on them.
But a restore follows the loss of voters' disks, and their replacements accepted those credentials. Each node now writes the revocations that the catalog lacks back to it.

## Audit log

In the catalog, records would have five copies, but each command and each *denied* request would cost a Raft commit, and any credential could fill the
catalog. Each node keeps its own bounded files, and a query merges them. Records die with their node, and a flood of denied requests pushes out
older ones, so they also go to the process log.
