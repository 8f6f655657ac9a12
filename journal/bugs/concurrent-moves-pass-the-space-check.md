# Concurrent moves pass the space check on the same bytes

Found by a model reading the code, and reproduced in a test of the package, not with separate processes.

## Symptom

Two checks of 60 bytes each passed with 100 bytes available.

## Cause

The check counted only the moves that existed, and a command creates its moves after its check.

## Fix

The check stores a reservation in the same transaction. The start of the command's last move ends it. Repeating the check for each move was rejected, because the estimate of a command is capped as a whole.

## Cost

One commit per check. A command that fails after its check keeps the space reserved for a minute. Moves that have started count twice until the last one has.

## Test

`TestSpaceCheckReservesItsBytes`.
