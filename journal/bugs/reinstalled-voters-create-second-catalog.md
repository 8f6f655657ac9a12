# Five reinstalled voters created a second catalog

**Cause.** The [start marker](second-catalog-acknowledges-writes-that-vanish.md) is lost with the system disk. The machines then look new, and a client that never reached the first catalog writes to the second.

**Fix.** Empty voters create a catalog only within 15 minutes of `cluster init`, by the clocks of all five, or of `varve cluster create`. The time is that of the authority's certificate,
so the join file has no new field, files of earlier releases count as old, and renewing a credential does not make one fresh.

| Rejected | Reason |
| --- | --- |
| A flag of `node run` | It stays in unit files and charts. |
| Always requiring the command | Every script that runs `cluster init` and `node run` would stop working. |
| A token that the first start removes from the join file | A reinstall uses the original copy, and a Kubernetes secret is read-only. |

**Limit.** Five machines that are reinstalled within 15 minutes of `cluster init` still look new.

**Test.** `TestReinstalledVotersCreateACatalogOnlyOnRequest`, `TestReinstalledVotersWaitForClusterCreate`.
