# A write hid a truncation that followed its size check

Found by a model reading the code.

## Symptom

`strace` delayed a node's write to its active pack, and the pack was truncated meanwhile. In 2 of 3 runs the status was `healthy` while about 230 copies were zeros.

## Cause

The write restored the size of the file, and no later check could see the hole. A log commit to the last page of its file had the same race.

## Fix

Packs are written with `O_APPEND`, so a truncated one stays too short, and each group compares the size after its sync. No log commit uses the last page of a file.
Reading back the previous byte would work on NFS too, but costs a disk read after each direct write.

## Cost

One `fstat` per group of puts, and 4 KiB per log file.

## Test

`TestTruncationOfPackDirectlyBeforeWriteIsALoss` in `internal/store/blockstore`, and `TestNoCommitRestoresTheSizeOfATruncatedFile` in `internal/store/logstore`.
