# What grows with the number of peers

## Questions for separate machines

[The run on 400 machines](where-the-time-goes.md) could not tell the cluster's size from its noisier hosts. 100 processes on five cores saturate them with the handshakes of the cold start, and carry no full load.

1. On the same 100 machines, how does one cluster of 100 differ from ten clusters of 10 in commit p99, and in which seconds are its commits slow?
2. Whose are the 25,000 context switches a second? On one machine, a node at the full load has 1,900.
3. With four cores: do the goals for bursts, a paused rack, sequential reads and bulk writes hold, and the promises through a lost zone and a power loss of all machines?

100 is the smallest size at which a prefetch is three times as large as at 10, and a paced put waits about as long as at 400.
