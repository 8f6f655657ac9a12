# A missing label and one bad sector stopped a node for good

**Symptom.** The simulation's `deleted-files` and `bad-sectors` on one node: every start failed with
`no disk is readable: open pool/LABEL: no such file or directory`, in 5 of 12 seeds with those kinds. No data was lost.

**Cause.** After a read error, the pack scanner reads the label to tell a bad sector from a failed disk, and took a missing label for a
failed disk. Recovery writes a missing label only after the scan, so no start got that far.

**Fix.** While the pack still has its name, the scanner probes a disk without a label by writing and reading the probe file.
Writing the label early was rejected: its absence is the only evidence of an emptied disk until the checkpoint records that.

**Test.** `TestUnreadableSectorOnADiskWithoutALabelDoesNotExcludeTheDisk`.
