# No voter started on a full disk

Found by a model testing resource limits. After one clean restart on disks that another program had filled, no voter started.

**Cause.** etcd deletes its spare log segment at a stop, and a start required a new one and 256 KiB for a snapshot file. For that file, all running voters also stopped at about the same Raft snapshot.

**Fix.** `logStorage` owns the spare segment, keeps it, and writes no snapshot file, which etcd 3.7 never reads. A member needs the spare only within 1 MiB of the end of its segment.

That passed with a filler that writes once. One that wrote every millisecond took the rest of the last segment, which etcd truncates and allocates again at each start. Retrying, and giving up the spare for it, lost the same race. On a full disk etcd now opens a copy in memory, and the real file then takes over the descriptor (`logView`).

The script then failed in its eighth round, because each restart used up a spare pack of the block store. A recovery on a full disk now resumes the last one.

Only a minimal quorum then voted, because the others need space for a copy. They now start on their own replicas after the barrier, one term above the leader. The election that follows resets what the leader remembers of their logs, so an older disk is safe too.

**Cost.** More private fields of etcd, and one election for each such start. A voter that needs a Raft snapshot, or has missed a change of the voters, still waits for space. The tests use tmpfs; the restart and snapshot tests also passed once each on ext4 and XFS.

**Test.** `TestVotersRestartOnFullDisks`, `TestVotersRejoinOneByOneOnFullDisks`, `TestVoterRejoinsOnAFullDiskWithAnOlderLog`, `TestVotersTakeRaftSnapshotsOnFullDisks`, `TestRestartsOnAFullDiskUseUpNoSparePack`.
