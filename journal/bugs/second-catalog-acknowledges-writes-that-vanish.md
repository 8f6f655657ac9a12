# Voters without their disks created a second catalog

Found by a model testing known suspicions. Five voters on empty directories were healthy and accepted writes, which were gone once the disks returned.

**Cause.** Nothing outside the data directory told that boot from the first.

**Fix.** Each node creates a start marker beside its join file, and one marker prevents an empty catalog. A flag for the first start was rejected because it stays in unit files, and a field in the join file because older releases refuse unknown fields.

**Cost.** `--marker-dir`, and a host directory in the Helm chart. Five machines that have also lost their system disks still look new.

**Test.** `TestVotersWithoutTheirDisksCreateNoSecondCatalog`, and `TestAPIServerAcceptsChart` for the host directory.
