# A node can miss the loss of log records

Reversed by [A log that proves its own end](../self-proving-log.md).

Open, and without a test. Found by a model testing random sequences of faulty starts of one log store in a process. It was not shown on real nodes. The causes are read from the code.

- **Deleted file.** After a full disk or an interrupted start, the manifest is absent or ignored. If a log file is deleted before the next start, its segments do not count as lost.
  Untried fix: report a loss when the counts name a salt that no file has. A slot must then be cleared durably before its file is deleted.
- **Zeroed end.** Two starts cannot read `counts`, and the end of a log file is zeroed between them. `addFoundCounts` and `mergeEarlier` keep the earlier, higher count.
  Untried fix: keep the minimum for each salt.
