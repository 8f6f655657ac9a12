# Where the time goes at full size

## Question

All figures of the present commit lane are from five nodes on one machine. There, every node is a member of every log and an owner of most partitions,
and has four peers. One of the user's clusters has 400 nodes and 4,000 volumes. What does a commit wait for there, which machines are slowest and why, and at which load does it break?
400 processes on one machine only measure its scheduler. Two cores per machine are the least that carry the full load; ten more such machines are the reference.
