# A flipped member record blocked a cold start

Found by a model testing operator tools. One flipped bit in the ID or name of a member, on the voter with the highest index, became the stored configuration of all.

**Cause.** Member records have no checksum.

**Fix.** An inspection compares the ID with the key of the record, parses the record strictly, and compares the name with the registration of the same boot ID. That applies to a cold start, a copy and a running member. A replica that etcd still cannot load [is given up](one-bad-sector-on-a-voter-blocks-cold-start.md).

**Cost.** None. A name has no witness if its member was registered again and never committed its new boot ID.

**Test.** `TestColdStartIgnoresADamagedMemberRecord`.
