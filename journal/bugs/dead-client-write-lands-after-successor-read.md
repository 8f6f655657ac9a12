# A closed client's write landed after its successor had read the old data

Found by a model testing resource limits.

## Symptom

While three disks stalled for 2 s, a client sent a write and closed. The next connection read the old data, and later the new data.

## Cause

A new NBD connection waited at most 1 s for the writes of closed ones.

## Fix

The writer delays a read or block status request while a closed connection has an unacknowledged write to its range. A write of a closed connection that is not yet
admitted is dropped once any read has started since its previous one. Both rules also cover connections that were open already, and block devices.

## Cost

Each read scans the unacknowledged writes of its volume, and a write that follows a read costs one `poll` call. Neither was measured.

## Test

`TestReadWaitsOnlyForAnOverlappingWriteOfAClosedClient` and `TestUnreadWriteOfAClosedClientDoesNotFollowARead` in `internal/volumes/volume`.
