# A long field hid the others in an audit record

Found by a model reading the code. A request with long labels or many names lost all later fields in its audit record, without any mark.

**Cause.** The JSON of the request was cut at 1,024 characters.

**Fix.** Only the long fields are cut, and each states its length. The record stays bounded.

**Cost:** none.

**Test:** `TestLongFieldHidesNoOtherInAnAuditRecord`.
