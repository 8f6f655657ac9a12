# A lock is a field of the retention clock

## Problem

With an administrator's credential, seven commands erased a held, snapshotted and backed-up volume in 3.4 s. A hold does not help: the same credential releases it.

## Options

| Option | For | Against |
| --- | --- | --- |
| Refuse methods in the API's interceptor | One table | A request that passed the check commits after the lock. It cannot tell a shorter retention from a longer one, and misses the release of a move, which the peer requests. |
| A record of its own with an unlock time | Rarely written, so it could be watched | A step of the clocks or an outage would end the delay before anybody saw the alert. |
| A field of `retention/current`, read in each destructive transaction (chosen) | The record has the gaps, and those transactions already read it for the hold | It is rewritten at every maintenance scan, so nodes poll it, once a minute, for the check that must work without a quorum. |

Only the last was built, and nothing was timed. The table survives as a test that fails for a method without a decision.

## Decisions within it

- **Releasing a hold is refused.** A hold often keeps the only good instant beyond the retention. The cost is that a mistaken hold lasts until the unlock.
- **Backups and snapshots of the CSI role still rotate**, but no sooner than the delay. Refusing that would fill the pool of every cluster with a daily backup or a snapshot schedule.
  The cost is that both can go without an unlock and its alert: a backup once it is older than the delay, a snapshot one delay after its deletion.
- **A move away keeps a copy** instead of being refused, with the mechanism of the `paired` role. The source decides at the release, not at the start, so a lock covers the moves that are already open.
  Pairing then needs no rule.
- **Salvage is refused altogether.** It drops the readable records after a lost one, and a node that is wrongly declared destroyed makes a record look lost.
- **A node can be declared destroyed while at most two holders of data are missing.** Counting all nodes that are down would block every replacement once three old machines were listed.
  The voters record a declaration, also without a quorum, so this is the one check outside a transaction.
