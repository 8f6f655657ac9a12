# Two slow clocks set cluster time after a voter was destroyed

Found by a model testing the core with wrong clocks. Two of five voters were 10 minutes slow, and a third was declared destroyed. Cluster time stepped back until the replacement joined, and 10 minutes of history were refused as ambiguous.

**Cause.** The list of voters omits destroyed ones. The median of the four others was the lower one, which was a slow clock.

**Fix.** A voter that is missing from the initial number counts as a silent one. The previous estimate then holds while a clock that agrees with it could be the median of all.

**Cost.** A real step of only two of the remaining voters is not followed, just as while the missing ones are down.

**Test.** `TestMinorityOfSteppedClocksHasNoEffectAfterVotersAreDestroyed`.
