# A delayed delete or resize changed a later state

Found by a model testing the fixes of requests, through a proxy that delayed the first attempt. A delete of a deleted volume undid a later undelete, and a resize grew a new volume of the same name.

**Cause.** Neither method ordered its attempts. An undelete keeps the epoch, so the precondition of the delete still held.

**Fix.** Both order their attempts, and so does `ExpireHistory`. The writer commits a resize or an expiry, so those check the attempt once they have resolved the name.

**Cost:** one catalog request per resize or expiry.

**Test:** `TestDelayedDeleteAndResizeChangeNothing`.
