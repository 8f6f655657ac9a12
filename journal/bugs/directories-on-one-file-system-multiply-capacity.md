# Directories on one file system multiplied its capacity

Found by a model testing the product; the list of suspicions does not say which part.

## Symptom

A node with an extra disk on the file system of its data directory reported twice the capacity, and got twice the partitions.

## Cause

Capacity and free space were summed by directory.

## Fix

Each directory counts its share of the file system.

## Cost

Such a node hands off its surplus partitions after the upgrade.

## Test

`TestDirectoriesOnOneFileSystemShareItsCapacity` in `internal/store/blockstore`.
