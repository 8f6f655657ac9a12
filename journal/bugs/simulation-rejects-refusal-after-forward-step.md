# The simulation rejected a documented refusal after a forward step

**Symptom.** Seed 8 failed once: a view at 26.098 s was refused, in an ambiguous range from 23.288 s to 26.448 s that overlapped no pause.

**Cause.** Three of five voters were paused at once, and their wall clocks were corrected at the resume, at 22.89 s. A voter stored a forward step of 2.131 s,
after which the guarantees permit refusals for 4 s. The volume arrived by a move at 23.288 s, and `ListVolumeAmbiguities` starts the range there.
The checker accepted only ranges that overlap a pause, which the range of a volume that has not just arrived does.

**Wrong guess.** The join of the closest ranges. It needs more than 256 ranges in one volume.

**Fix.** The checker also accepts a range that lies entirely within 4 s after the resume of a voter, if most voters of its cluster had then been stopped for more than 2 s. The product is unchanged.

**Open.** By the code of `measureLocalLag`, two paused voters also store such a step if two others are down, because one running witness does not outvote the other paused one. That was not reproduced, and the new allowance does not cover it.

**Test.** `TestRefusalAfterAStopRequiresAForwardStep` in `test/simulation`.
