# Dead node never delisted after missed restart

Found by a model testing membership. A node that restarted and then died stayed listed after two disk losses.

**Cause.** An undeliverable notification kept the walk from starting that would have allowed the delisting.

**Fix.** A report omits the notifications for nodes that are down. They are kept, because a paused node still needs them.

**Cost.** None known.

**Test.** `TestRestartedNodeThatIsDownNeedsItsNotificationOnlyAfterItsReturn`.
