# Second catalog restore deletes newest copy

Found by a model testing the operator tools.

- **Symptom:** After the restores of two clusters in turn, only the older copy of a moved volume remained.
- **Cause:** Any confirmed copy replaced a restored one.
- **Fix:** A copy is removed only for one that arrived later and has no lost range of its own before the copy's last publish. Otherwise it is renamed. The arrival time alone fails once the older copy moves on.
- **Cost:** Two optional fields in a claim.
- **Test:** `TestRestoreKeepsACopyThatIsNewerThanTheOwner`.
