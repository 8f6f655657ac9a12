# A failed mkfs let the next staging erase an import

Found by a model testing the CSI driver. An operator attached an empty claim and opened its device for an import. A staging on that node failed, because mkfs refused the busy device.
The import finished, and the next staging formatted the volume.

**Cause.** The driver's attach shared the operator's attachment, and `BeginFormat` set `Formatting`. Only an ordinary attach *after* that cleared it, so the import counted as an unfinished mkfs.

**Fix.** The attachment records whether every request that got it had `for_format`. Only then does `BeginFormat` set `Formatting`. An earlier release that rewrites the record drops the field, which is the safe direction.

**Cost.** An mkfs that is interrupted on a shared attachment, or on one of an earlier release's node, is not repeated. That volume does not mount, and its claim must be created again.

**Test:** `TestWritesOfASharedAttachmentCountAsUserData`, in both orders of the two attaches.
