# `--log-avoid-local-copy` kept three of a log's members in one zone

Suspected by a model reading the fixes, and reproduced in a test. With zones of one, three and three nodes and the option on the first, a write could have all its copies in one zone.

**Cause.** The writer's node was ranked last whatever its zone, so each attempt to [spread the log](log-stays-in-one-zone-after-outage.md) selected the same members.

**Fix.** It is the fifth member if no other choice leaves at most two in each zone.

**Cost.** Such a node stores log records when nearer members are late.

**Test.** `TestAvoidLocalCopyKeepsWriterNodeThatTheZonesNeed`.
