# The commit lane on separate machines

## Question

On one machine, five nodes share one disk, whose syncs have a p99 of 2.3 ms at 5x, and 32 cores, of which polling can use the idle ones.
That cannot show whether the gains hold where each node has its own disk, a network between them, and four cores that the load generator shares.
In particular, polling under load and direct puts of lone large writes could cost more there than they gain. Ten machines of four cores are the smallest cluster on which a log's members are not all nodes.
