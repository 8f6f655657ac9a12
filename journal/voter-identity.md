# Who a voter is

## Problem

Release 0.1.0 took a voter to be whatever answered at its address, and a catalog to be etcd's cluster ID. That ID is a hash of the join
file's addresses, so every catalog that one join file creates has the same one.

- Five voters booted once without their disks and created an empty catalog. Each intact disk that returned copied that leader over its replica.
- A clone ran under the member ID of its original, which panicked.
- A cold start waited for good for a voter at a new address, and so did that voter.
- A failed start leaked bbolt's lock. The next inspection timed out, called the replica corrupt, and the status advised a restore.
- `healthy` did not count voters.

## Catalog identity

The existing record `identity/catalog` is the identity. A random etcd cluster ID would protect only new catalogs, so it was not built.

etcd has no hook for a header on Raft requests, and its transport dials from within `NewServer`. It is therefore created without a
credential, stopped, and started again with a wrapper in its private fields. A local proxy per peer would add a hop to every commit.

Release 0.1.0 states no identity, but any running member answers a read of the record. The catalog client uses the same read as its probe, and
never lets gRPC reconnect a verified channel. A *waiting* 0.1.0 voter cannot be identified: its report counts in the plan, but is not saved,
and its Raft connections are checked once it runs.

Reading etcd's transport showed another fault. A message that reaches the wrong member gets status 403, which the sender takes for its own
removal. One swapped address could thus stop every member that wrote to it. Both ends now replace that status.

## Addresses

| Case | Choice | Rejected |
| --- | --- | --- |
| A quorum runs | The node registers, and the leader replaces its member with a new ID | Updating the member in place. A paused original, or a 0.1.0 node at the old address, could run the same ID. Raft itself refuses a removed ID. |
| Cold start | Reports are matched by name, and Raft traffic follows the address that answered. Each starter then commits its address. | Editing the member list in the stopped replicas, which makes them differ at one log index |

A wrong guess: that committing the address once is enough. For 3 s after a cold start the old liveness records remain. The leader added a learner at such
a stale address, and took it from the voter that had just moved there, which then counted as down for good. A member now restores its address whenever it
differs, and the leader removes a voter only if a quorum remains among those with open Raft streams.

A wrong `/etc/hosts` found a second mistake. A voter reached itself under another's name, took its own "joining" report for the last missing
starter, and withdrew, without end. A poll now drops the replies of its own process.

## A second catalog

Five reimaged first voters know only each other, so the living catalog has to call them. Its voters poll the retired addresses every 0.5 s, and a new catalog
waits for 1.5 s of silence, which every first start pays. A partition during that time still gives two catalogs. They never exchange data, and the status warns.

The nodes cannot close that gap. Five empty disks, the join file and silence are exactly the inputs of a first start, and `cluster init` is offline.

| Option | Result |
| --- | --- |
| A flag or command that permits the creation | Rejected. Every installation script of 0.1.0 would wait for good, and a flag in an image is reimaged with it. |
| A mark in the join file, or an expiry | Rejected. The image has an unmarked copy, and an expiry is another timeout. |
| An answer from every first voter | Already required. All five answer, and all are empty. |
| The catalog ID in credentials | Rejected. They are issued offline, the first ones before any catalog exists. `cluster refresh` could add it, but already removes the retired addresses. |
| Clients keep the catalog ID and refuse any other | Chosen. The command line used to accept a second catalog with a warning if all known addresses answered for it, so a script's writes were acknowledged and later gone. It now asks it only for its status. |

A review found that the client compared IDs only in pings. A starting node states none, and its ping was used for up to 0.5 s, in which it could join the second catalog.
Each request now carries the ID, and the node compares it.

What remains is a client that has never reached the first catalog, with outdated addresses, during the partition. It sees a new cluster.

## Full disks

etcd panics on its own goroutines when a write fails. Stopping the member as soon as the disk is full would be simple, but deleting a volume to free
space needs the catalog. A member instead allocates 8 MiB after its database, and stops only when that, its next log segment or its next snapshot file is due.
The first version still panicked on all voters: etcd cuts a segment only *after* the write that passes its end, so that needs 2 MiB too.

etcd returns no handle after a failed start. Unlocking the leaked descriptor was rejected, because the leaked backend may still commit to the
file. The voter checks space and permissions first, and after a failure within etcd it copies the replica to new files, with a doubling delay.

A spare node with a full disk is up, and was chosen as the learner, where it blocked every replacement. A learner now has a timeout. It grows with
each attempt, because a fixed one would never let a slow copy complete.

## Healthy

The status counts voters that answer as their committed process, have a leader and apply its commits within 3 s. With eight nodes and two voters lost, `healthy` returned after 125 s
(one run), which is the replacement delay. A drain used to pass through four voters. If all run, it now passes through six, which also tolerate two losses.
That made it safe to move a voter out of a crowded zone unasked.

## Addresses that change again during a cold start

One of twelve process campaigns with operator mistakes (741 faults) ended with three running members and no leader. Its last five faults, repeated with random
timing, left 14 of 32 clusters in that state. The goroutine dumps suggested a refused identity, which was wrong: they are taken one node after the other, so later ones lack connections.
A log of each Raft request showed two causes.

- A member that has copied its replica, and applied no entry since, reports term 0. That counted as having no configuration, so it used no routes.
- Routes are relative to the newest configuration of any voter. A member that had missed an address update dialed the old address, for which no route exists.

A third was found by reading: etcd replies to an unknown sender at its stated address, which a route could redirect to another member.

Those fixes left 3 of 32 clusters stuck. A request was still matched to its recipient by address. That also fails for every released address, since
they share the host `127.0.0.1:0`. Such a member still exchanged heartbeats over the connections that it opened itself, which hid the fault. Raft's status showed a leader that kept its quorum
and committed nothing, because its third voter needed a snapshot, and the leader dials for that.

Now a wrapper of etcd's transport puts the member ID into every peer URL, and routes are looked up by that ID alone. A failed request also causes a poll. That change by itself
passed 640 of 640 rounds of `TestRestartsDuringColdStartAtSwappedAddresses` (64 clusters, 16 on each 8-core machine).

Differing voter sets were a wrong guess for these failures. Reading etcd's replay for them found two other ways to stay stuck. No campaign had shown either. Each has a test with an edited log, which timed out before the fix.

| Fault | Choice | Rejected |
| --- | --- | --- |
| Raft does not sync its commit index. If all voters fail just after a change, one state file can have the new configuration while every starter uses the old one. Three starters are no quorum of six. | A configuration carries a term. A log that ends in that term is a prefix of that leader's log, so its starter commits through the configuration's index. | Starting a quorum of both configurations, which lets three incomplete logs elect. Trusting the most complete log, because running members report outdated positions. |
| etcd replays address updates into memory without validation, including refused ones. A voter then releases the wrong member, or none, and never gets its address. | The transport wrapper reverts each replayed update to the database's value. | Reading the members from the database on another goroutine, which races with its replacement by a snapshot. |

With all three fixes, 512 of 512 rounds on new seeds passed. The commit index remains unknown for a log that ends in a later term. That takes a new leader that has not learned of the commit, and a failure of all voters before its own first commit.

## An address update that one member ignored

In one campaign a leader left two moved voters unreplaced for 3 minutes, and logged nothing. A stale membership watch was a wrong guess: the watch was idle because no node changed.

The wrapper above took an update for a replayed one while etcd's applied index was below the database's. etcd sets that index only after it has applied an entry, not when it starts from a copy or installs a snapshot.
The first entry after a copy was thus reverted in memory, and the moved member's next start saved the old address to the database. This leader had copied its replica just as a third voter committed a new address.
With the old address it counts that voter as down, and then no removal leaves a running quorum. The replicas were not kept, so that link is inferred from the logs.

The wrapper now compares no indexes. After each update it reads the address from the database, on etcd's apply goroutine. `TestAddressUpdateAppliesAsFirstEntryAfterCopy` failed 6 of 6 runs before that.
etcd does not call the transport for a member's own address, so a replayed update of that one is not reverted.

## Two processes of one member

[voter-fencing.md](voter-fencing.md) has the faults, three partial fixes, and the rule that replaced them.

## Refusing a clone on a slow catalog

A new process made 36 claims to its name before it exited, so that an outage could not count as its predecessor's silence. With commits of 1 s that took 47 s.
A rejection needs no such care: the process now exits when a claim that it wrote after 9 s is rejected. Exiting at the first rejection would refuse the successor of a process that is about to stop.

## Two disks lost during a replacement

Two of 16 campaigns with operator mistakes lost two voters' disks between the removal of a moved voter and the promotion of its learner. Two of four voters are no quorum, and the learner's replica counts for none,
so the status asked for a salvage. Promoting first has the same gap, with three of six. The leader now plans every 20 ms instead of 250 ms while a learner is connected. That shortens the gap and does not close it.

With that interval, 2 of 12 further campaigns still ended so. One showed that the gap opens before the removal, when the moved node overwrites its old replica with the learner's.
[voter-replacement.md](voter-replacement.md) has the fix.
