# No node started while the leader accepted no connections

Found by a model testing membership. Behind a firewall that dropped new connections, the leader kept its role, a restarted node stayed `starting`, and the status reported no quorum.

**Cause.** Raft works over the connections of the leader, but a start, a copy and a heartbeat each dial it.

**Fix.** A majority of followers counts as a quorum for the status and for a node that is no voter. A voter that finds followers and no leader for 3 s asks one of them to take over.

On an overloaded machine, a model then saw such a request every 5 s for over a minute. A last poll of 5 s now precedes it, and the interval between requests doubles from 30 s.

**Cost.** A leader that answers no poll for 8 s, while a majority does, loses its role.

**Test.** `TestNodesStartWhileTheLeaderAcceptsNoRequests`, `TestMajorityOfFollowersIsAQuorum`, `TestRequestsForAnotherLeaderBackOff`.
