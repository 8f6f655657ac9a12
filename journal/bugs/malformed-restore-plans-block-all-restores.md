# The plans of one role blocked the restores of all

Found by a model testing roles and input. The `csi` role stored 1,000 plans with malformed names, and an administrator's restore then failed at the limit.

**Cause.** Names were not validated, obsolete plans counted for an hour, and all roles shared one limit.

**Fix.** Names are validated, and obsolete plans are deleted when the limit is reached. That alone would not suffice, because 1,000 plans for one real volume are not obsolete, so each role has its own limit.

**Cost:** the catalog can hold 1,000 plans for each of three roles.

**Test:** `TestRestorePlansOfOneRoleBlockNoOtherRole`.
