# A drain removed a running voter while two were down

Found by a model testing membership. With one voter down and a second just paused, the leader removed a draining one, which left two live votes of four.

**Cause.** Unless all voters ran, a replacement removed before it promoted, and judged the quorum by liveness that was up to 3 s old.

**Fix.** A running voter is removed only while five others run. Waiting 2 minutes for the replacement of the voter that is down made a `node remove` time out in another script, so a drain makes that replacement due at once.

**Cost.** A draining voter without a successor stays a voter, and its `node remove` waits for a node.

**Test.** `TestRunningVoterIsNotRemovedUnlessFiveOthersRun`.
