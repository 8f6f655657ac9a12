# Journal

One entry per design decision: the problem, each option with its numbers, and the wrong guesses. Entries describe the code of their time; [the docs](../docs/architecture.md) describe today's.
[`bugs/`](bugs) has one entry per bug.

## Commits and the write log

- [A log that proves its own end](self-proving-log.md).
- [Log files](log-files.md). **Partly reversed** by [A log that proves its own end](self-proving-log.md).
- [Segment switch and recovery](log-recovery.md).
- [Shared members, rounds and hedges](log-rounds.md).
- [Log send policy](log-send-policy.md).
- [Log tails on disk](log-tails.md).
- [The volume writer and destage](volume-writer.md).
- [Takeovers, barriers and maintenance](volume-takeover.md). **Partly reversed** by [Paused machines](paused-machines.md).
- [One admission queue per volume](admission-queue.md).
- [Deep queues after the event loop and the ring](deep-queues.md).
- [Write latency: roofline and tuning trials](write-latency.md).
- [The roofline of a write](write-roofline.md).
- [System calls of a commit](commit-system-calls.md).
- [The member's side of a commit](commit-lane-member.md).
- [Where a commit spends its time at the peak](commit-latency.md).
- [A log that does not grow under load](log-turnover.md).

## Threads, transport and scheduling

- [One event loop](event-loop.md).
- [Removing wake-ups: the poller, asynchronous commits and busy polling](poller.md).
- [The poller under faults](poller-faults.md).
- [Node transport: frames over TLS, on one port](transport.md).
- [One scheduler per node](scheduler.md).
- [Background work and commit latency](background-work.md). **Partly reversed** by [the budget for slow commits](latency-budget.md).
- [The shared rate follows a budget for slow commits](latency-budget.md).
- [Disks that suddenly become slower than the load](capped-disks.md).
- [Twice the capacity](overloaded-disks.md).
- [Holders pace the reads of a move](paced-reads.md).
- [Puts under the scheduler](put-flow-control.md).
- [What grows with the number of peers](fleet-fan-out.md).
- [One memory budget per node](memory-budget.md).
- [The heap in huge pages](huge-pages.md).
- [Overload of the control plane](overload.md).
- [Stalls of all volumes](stalls.md).

## Bulk writes and reads

- [Bulk data: direct writes stay, erasure coding and extents do not enter](bulk-data.md).
- [Direct writes and the pace of destage](direct-writes.md).
- [Review of direct writes](direct-writes-review.md).
- [Write once](write-once.md).
- [The cost of a bulk byte](bulk-cost.md).
- [The steps of one bulk window](bulk-window.md).
- [Read path: roofline, direct first misses and readahead](read-path.md).
- [One read path](one-read-path.md).
- [What limits a cold scan](scan-pipeline.md).
- [The latency of a confirmed read](confirmed-read-latency.md).
- [Threads for frequent misses](read-assistants.md).
- [The options of a get are a parameter](get-options.md).
- [A cache on the writer's disk](disk-cache.md).
- [The heat map](heat-map.md).
- [Block compression: MinLZ](compression.md).
- [Where a database waits on a volume](database-latency.md).
- [The goals for queues, imports, reads and databases](bulk-and-read-goals.md).

## Time and history

- [Cluster time](cluster-time.md).
- [No answer depends on one machine's clock](paused-machines.md).
- [Clock faults below 100 ms](small-clock-faults.md).
- [Retention and stamps when cluster time steps](retention-clock.md).
- [Instants whose writes may be missing](lost-instants.md).
- [How the time index merges its runs](index-merge-policy.md).
- [Releasing overwritten blocks when history expires](index-retention.md).
- [Small publishes, idle memory and lookups in the time index](index-small-publishes.md).
- [Expiring a range of history](history-expiry.md).
- [Finding the onset of encryption](anomaly-detection.md).
- [Scheduled snapshots](scheduled-snapshots.md).
- [Space and load per volume](volume-usage.md).

## Pool, repair and collection

- [Block store: packs as the log of the index](block-store.md).
- [Hash index: a tiered tree with a filter per page, instead of Pebble](hash-index.md).
- [Pack I/O: buffered writes, coalesced reads](pack-io.md).
- [One page per get, without padding](aligned-packs.md).
- [Placement: a stored table, changed incrementally](placement.md).
- [Pool client: hedged gets and puts without a goroutine per request](pool-client.md).
- [Review of the pool, repair, GC and moves](pool-review.md).
- [Repair: owners pull, other holders offer](repair.md).
- [Counting copies after 0.1.0, and across restarts](recount.md).
- [Delisting a holder that may have the last copy](last-copies.md).
- [Corrupt copies that return](older-disks.md).
- [A restart or crash costs what it changed](cost-of-restarts.md).
- [The baseline lasts while each partition keeps one owner](continuous-owners.md).
- [An owner that missed a sweep](missed-sweeps.md).
- [Size and age: each goal, met or missed](size-and-age.md).
- [Garbage collection: sessions, exact marks, no resumable state](garbage-collection.md). **Partly reversed** by [Resuming a collection](resumed-cycles.md).
- [Resuming a collection](resumed-cycles.md).
- [The cost of collections](collection-cost.md).
- [When a collection starts](collection-start.md).
- [Space reservation](space-reservation.md).
- [Ending views and erasing purged data](erasure.md).
- [I/O errors, corruption and accepted loss](storage-errors.md). **Partly reversed** by [a later fix](bugs/failed-catalog-write-ends-node.md).
- [Blocked volumes](blocked-volumes.md).
- [Adding and removing a disk of a running node](disk-changes.md).
- [`healthy` after a rack's restart and a lost zone](healthy-after-a-lost-zone.md).

## Catalog and membership

- [Catalog failover, retries and liveness](catalog-client.md).
- [Catalog backup](catalog-backup.md).
- [The catalog with a week of backups](catalog-growth.md).
- [A cold start waits for a voter without its replica](cold-start-release.md).
- [Fencing a voter's earlier process](voter-fencing.md).
- [Who a voter is](voter-identity.md).
- [Two lost machines while a voter is replaced](voter-replacement.md).
- [Restarting a voter whose disk may be old](voter-restart.md).
- [Counting processes instead of addresses](node-identity.md).
- [Following the membership](endpoints.md).
- [Client-only nodes](client-only-nodes.md).
- [The cluster version](cluster-version.md). **Partly reversed** by [Cluster version 3](cluster-version-3.md).
- [Cluster version 3 refuses nodes of version 1](cluster-version-3.md).

## Moves and standbys

- [Handing a volume over](move-hand-over.md).
- [Partial writes to remote blocks](move-partial-writes.md).
- [Pulling blocks over the link](move-pulls.md).
- [Ownership is recorded](handover-records.md).
- [Owners of volumes after a catalog restore](restore-ownership.md). **Reversed** by [Ownership is recorded](handover-records.md).
- [A standby follows published roots](standby.md).
- [Standbys ask at common instants, and their publishes are paced](standby-pacing.md).
- [A promotion renames the source's volume](standby-promotion.md).
- [A switch-over is a move that advances the standby first](switch-over.md).
- [Moves and standbys on separate machines](move-at-ten-gigabits.md).

## Interfaces and operations

- [NBD server: who reads, who replies](nbd-server.md).
- [Block devices that outlive the node process](block-devices.md).
- [The device's request path, queue settings and file systems](device-queue.md).
- [The device's latency over the socket](device-latency.md).
- [512-byte sectors](sector-size.md).
- [Mounting a view of the past](view-journal-replay.md).
- [CSI driver](csi-driver.md).
- [Tenants and names in the CSI driver](csi-tenants-and-names.md).
- [The chart on failing machines](helm-machines.md).
- [Client failover](client-failover.md).
- [Repeated commands and local times](repeated-commands.md).
- [Commands on many volumes run more of them at once](commands-on-many-volumes.md).
- [Admission of simultaneous commands](command-admission.md).
- [Credentials, revocation and the audit log](credentials.md).
- [A lock is a field of the retention clock](cluster-lock.md).
- [Operations: audit log, snapshot deletion, health metrics, packaging](operations.md).
- [Local clusters: ports and process identity](local-clusters.md).

## Benchmarks

- [The baseline commit](baseline.md).
- [Load generator: pacing, verification and merging](load-generator.md).
- [A benchmark for peak load](peak-benchmark.md).
- [The commit lane on separate machines](separate-machines.md).
- [Where the time goes at full size](where-the-time-goes.md).
- [Scale: from 10 to 1,000 machines](scale.md).
- [Databases that were slower than on 0.1.0](database-regressions.md).
- [The cost of the safety fixes](cost-of-safety-fixes.md).
- [What the correctness fixes cost](cost-of-correctness-fixes.md).

## Tests and reviews

- [Checking the promises from outside](external-verification.md).
- [An independent check of standbys, the lock, client-only nodes and disks](feature-verification.md).
- [Results of fault campaigns](campaign-results.md).
- [Whole clusters in virtual time](simulation.md).
- [Faults that the simulation lacked](simulation-faults.md).
- [Intermittent test failures](intermittent-test-failures.md).
- Intermittent failures of [package tests](intermittent-package-tests.md) and of [the fault tests](intermittent-fault-tests.md).
- [Loosened tests](loosened-tests.md).
- [Replaced bug scripts](replaced-bug-scripts.md).
- [Suspicions that led to no fix](refuted-suspicions.md).
- [The documented caveats of release 0.1.0](documented-caveats.md).
- [Design review before the first release](design-review.md).
- [Review against NBD, CSI, etcd and the kernel](specification-review.md).

## Measurements of earlier releases

- [Writes and reads against Vitastor and Ceph](measurements/writes-and-peers.md).
- [Commit latency at peak load](measurements/peak.md).
- [Reads](measurements/reads.md).
- [Block devices](measurements/devices.md).
- [Each feature](measurements/features.md).
- [Moves](measurements/moves.md).
- [Clusters of up to 400 nodes](measurements/scale.md).
- [The time index](measurements/time-index.md).
- [The hash index](measurements/hash-index.md).
