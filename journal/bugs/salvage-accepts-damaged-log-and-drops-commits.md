# A salvage took damage for the end of the log

Found by a model testing operator tools. After a flipped bit in a length field, `cluster salvage` succeeded without the later commits.

**Cause.** etcd reports a zero or excessive length, and a zeroed sector, as the end of the log.

**Fix.** A salvage accepts only zeros or the first sectors of one record after the end. A cold start must tolerate an unordered last write, so it refuses a log only if a synced record follows the gap, or the log ends before the database.

**Cost.** A salvage of a log with an unordered last write needs `--accept-damaged-log`, which keeps the entries before it.

**Test.** `TestDamageInTheMiddleOfALogIsNotItsEnd`.
