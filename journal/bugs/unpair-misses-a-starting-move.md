# Unpair misses a move that is starting

Found by a model reading the code, and reproduced in a test of the package, not with separate processes.

## Symptom

An unpair succeeded although a move to that peer started between its check and its commit.

## Cause

The check for open moves was outside the transaction, as was that of a pairing with another authority. The start of a move did not require the peer.

## Fix

A start requires the peer and writes one of 32 markers. Pairing and unpairing read all markers before their check, so a start repeats them. A single marker would make the moves of one command conflict.

## Cost

One more key in the transaction that starts a move. A start on a node of an earlier release is not guarded.

## Test

`TestUnpairAndTheStartOfAMoveExcludeEachOther`.
