# Replaced bug scripts

Each bug that a model found in the running product has a script that reproduces it with real processes. They are not in this repository. Five stopped in their setup after the redesigns of release 0.3.0.
A model that wrote none of the changes found the cause of each, ran a copy with the smallest possible edit, and compared the committed test with the script.

| Script | Why its setup fails | Edited copy | Committed test |
| --- | --- | --- | --- |
| `late-detach-without-precondition-fences-next-writer` | It takes PEM blocks from `config.yaml` by position, and the authority's are now in `authority.yaml`. | Passes with the last three blocks | `TestRequestsThatCanFenceNeedAPrecondition` |
| `claim-cannot-roll-back-after-failback` | A claim adopts only after a move that names its namespace. | Passes with `--to-namespace` | `TestClaimKeepsItsHistoryAfterAFailback`, which sets the labels of the adoption itself, and rolls back to an instant before both moves |
| `repaired-log-corruption-counts-as-third-loss` | It searches a log file for 4 KiB, which sector trailers now interrupt. | Passes with a search for 128 bytes | `TestCorruptionFoundByReadIsRemovedFromItsFile` |
| `bad-sectors-in-unused-log-files-fail-attach-after-power-loss` | It expects zeros in an unused log file, which now has filler. | Passes if the file only has to lack the written data | `TestScrubReplacesUnreadableSpareFile` |
| `catalog-restore-loses-volume-from-previous-release-peer` | It moves a volume from a running 0.1.0, which can no longer be paired. | None is possible. | `TestMoveNeedsClusterVersion3OnBothSides`, and the two tests in `test/upgrade/restore_test.go` |

The last replacement is as strict for every move that can start now. An arrival from 0.1.0 that preceded the upgrade is still lost by the restore of an older backup: the test requires that the status names it.

One test became weaker by design. `TestNoAppendIsAcknowledgedInDeletedFile` required a refusal, which cost a system call per commit. Its successor requires that the append is copied or reported as lost.
With real processes, 44 rounds that deleted, truncated or overwrote the file of the last acknowledged write on two or on all of its holders, running or killed, gave every write or a refused attach, and never a silent loss.
