# A pending drain removed a node that was active again

Found by a model that checked the exits of each state of a drain.

**Symptom.** A drain waited for a replacement voter. Its node was stopped, declared destroyed and started, which made it active. `node remove` kept waiting. A volume was attached there, and the node was later killed.
The command then printed `Removed node n4.`, with the volume still attached to it.

**Cause.** The command waited only until the node held no blocks, log or vote, and never read its state again.

**Fix.** Every attempt, and the removing transaction, require that the node is not active. Otherwise the command fails.

No command cancels a drain, because every state has an exit. An interrupted drain ends when the command is repeated. One that lacks space or a replacement voter proceeds when a node is added. Any drain ends when its node is stopped, declared destroyed and started.

**Cost.** About two catalog reads per second during a drain.

**Test.** `TestDrainEndsWhenItsNodeIsActiveAgain`.
