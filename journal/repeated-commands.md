# Repeated commands and local times

## Problem

`volume restore --selector S --to "5m ago"` fixed its instant in the client and printed it last. A killed command left half the
group restored, nobody knew to which instant, and the repetition chose another. A repeated `clone --at "5m ago"` or
`snapshot create --at "5m ago"` failed with "already exists". A repeated `move --selector` matched nothing. The reverse also held:
`snapshot create db nightly` succeeded every night without taking a snapshot.

`TZ=JST-9`, or a misspelled zone, made `time.Local` UTC, and a restore landed nine hours off.

## Options for the restore

None was benchmarked; they differ in behavior.

| Option | Result |
| --- | --- |
| Print the instant first | Necessary, but the terminal may be gone, and the group is still silently mixed. |
| A state file on the client | No help on another machine. |
| One transaction for the group | A transaction has 2,000 keys and a group 12,000 volumes. One stuck volume would block all. |
| A label on each volume | Two more writes per volume, and labeling can itself be interrupted. |
| The cluster finishes by itself | Ctrl-C would no longer stop a mistaken command. |
| **One plan record; progress derived from each volume's `LastRestore`** | Two writes per command, and one more catalog read per unforced attach. |

Only the volumes that are still to be restored refuse an attach. Refusing all would let one stuck volume keep a thousand
recovered ones offline. A plan that has restored nothing refuses nothing.

## What counts as a repetition

The same words can mean "finish that" or "again, now". A first design resumed any unfinished plan, so Friday's `"5m ago"` would have
restored Monday's instant. An age now resumes for one hour, and not once a single volume is restored and in use. After the hour
a half-restored group makes the command an error that names the instant, and any other plan is dropped.

A repetition first restored the whole group again, so that it ended at one instant. But restored volumes may attach, and finishing one stuck
volume then fenced them and rolled back their new writes. It now skips them. The operator who expects the other result repeats once more, which loses nothing.

A plan does not move, so none of its volumes may: a restored one that left would make the rest look consistent. A check before the warm-up missed later
plans, so the cut-over's transaction reads a marker that each plan writes.

A clone or snapshot stores the requested age instead, because its name identifies the result even after the command has ended.
Comparing instants alone would accept `"5m ago"` for a copy of `"10m ago"`.

## Zones

Go evaluates POSIX zones only as the footer of a TZif file, so `units` builds such a file. Go ignores an invalid footer silently; an
empty abbreviation in the fallback type detects that. The test compares 21 settings with `date` for every hour of two years.
`CET-1CEST` has no rules and gets those of the United States from glibc, and `right/` zones count leap seconds, so both are refused.
