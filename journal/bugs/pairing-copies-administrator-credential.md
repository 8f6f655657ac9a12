# Pairing left the peer's administrator credential in this cluster's file

Found by a model acting as an administrator. After `cluster pair`, one cluster's configuration purged a volume in the other, so a copy there protected against nothing.

**Cause.** To make `--cluster PEER` work, the command copied the peer's entry without its authority key, but with its credential.

**Fix.** It issues a credential of the role `paired`, which is bound to the pairing by the name and authority of this cluster.

| Option | Result |
| --- | --- |
| No credential | `--cluster PEER volume attach` after a move would fail. |
| The role `operator` | It can move a volume out, which this cluster's administrator then purges. It can also delete a recent snapshot. |
| An operator without moves | Safe, but the way back of a move would need a second file. |
| Moves only back to where a volume came from | The writes and snapshots since its arrival could still be destroyed. |
| **An operator whose moves leave a deleted copy** | Chosen. The copy is the record that a source already rebuilds when its destination is destroyed. |

`cluster init` also writes the authority's key to `authority.yaml`. That file is a client configuration, so it needs no new format or flag, and renaming an earlier `config.yaml` makes one.

**Cost.** Such a move frees the source's space only after the retention, and that of its snapshots only when an administrator there deletes them. The role can delete and overwrite volumes,
which is recoverable for their retention.

**Tests:** `TestCredentialOfAPairingDestroysNoHistory`, `TestRepeatedPairingReplacesOnlyACredentialOfAPairing`.
