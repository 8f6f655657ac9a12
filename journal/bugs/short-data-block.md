# A short data block returned the earlier content of a buffer

An index that another cluster has written, for a move or a standby, can name any block as data. A read copied what the block had and succeeded.
With a block of 5 bytes, the other 4,091 were what the request's buffer held before, which may be data of another volume.

Checking lengths during the transfer would miss the blocks that the pool already has, such as index pages. So the read checks the length, and fails as for a lost block.
`TestForgedDataBlockOfAnotherLengthIsUnreadable` covers it.
