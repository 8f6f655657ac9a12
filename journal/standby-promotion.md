# A promotion renames the source's volume

## Problem

After a promotion, the source must never accept a write under the volume's name again, and must keep the writes that the standby lacks.

## Options

| Option | For | Against |
| --- | --- | --- |
| A flag `Superseded` in the volume record | The name stays | Every command that attaches, restores, resizes or moves needs the check, and fail-back needs a rename anyway |
| Rename, new lineage and hold, in the transaction of the fence (chosen) | A restored catalog already treats a copy that another cluster owns this way. The name is free for the reverse standby. | A workload at the source sees "not found" |

The grant names the volume by ID, so it outlives the rename. The standby can therefore fetch one more head after the fence, and a promotion with a running source loses nothing.

## The instant of a group

There is no record of a group. The first member's transaction stores the instant and a hash of the names, and the others follow concurrently.
Without the hash, a selector that also matches a standby promoted on an earlier day would have taken that day's instant for all.

## What differs from the model

`models/ownership.pml` stores the decision in the handover records of both clusters. The code stores it only in the catalog of the standby's cluster, in the transaction that creates the volume.
So a restore of that catalog to before the promotion forgets the decision together with the volume, and a restored source that is not paired with that cluster learns nothing.
