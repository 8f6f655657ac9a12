# Moves and standbys on separate machines

## Questions

One machine cannot answer these, because two clusters at 10 Gb/s need more than its 32 cores, and share one disk there.

1. What does one test machine carry, on its network and its disk? That gives the smallest clusters for the next two.
2. Does a busy PostgreSQL volume of 256 GiB reach 90% of its rate in another cluster within 30 s, with 90% of a link of 10 Gb/s used?
3. Do the recovery point and the commit p99 hold when every volume of a cluster of some tens of machines has a standby over 30 ms?

Three machines answered the first. One carries 2.9 Gb/s one way, or 1.1 to 2.1 Gb/s in each of both, through a single-threaded tunnel, and has 24 GB of disk.
At 10 Gb/s a destination receives 40 Gb/s and sends 30, and a source receives 10 and sends 20. That needs 40 and 20 machines.
