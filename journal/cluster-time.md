# Cluster time

A write is stamped with the clock's upper bound and acknowledged once the lower bound has passed that stamp. The wait
is the interval's width, so the width must stay below one append (a round trip plus a sync) to cost nothing.

- **Samples are intersected, not replaced.** One probe bounds the offset by its round trip, and under load a round trip
  can take tens of milliseconds. Intersecting with the previous bounds, widened by drift, keeps the narrowest
  evidence. In simulation, a minute of 40 ms congestion leaves the bound under 1 ms, where the newest sample alone
  would give 20 ms. A sample that is disjoint from the previous bounds means a stepped clock, and replaces them.
- **Drift is assumed to be 15 ppm,** NTP's tolerance. The 200 ppm often quoted for undisciplined oscillators would add
  800 µs to the width between rounds 2 s apart, more than a whole append. Faster probing would cost the voters of a
  1,000-node cluster more than the present 1,500 probes/s each. A clock that drifts faster was wrong by the excess in every
  round: 10 ms at 0.5%, which a test caught. Two periods that deviate in one direction now raise the assumed drift to 1.5 times the measured rate,
  and shorten the rounds to as little as 200 ms. In simulation the bounds then hold for slews of 0.05 to 8.3%, through their end. Compensating the rate
  would keep the bounds narrow, but a slew ends without notice.
- **The median is over the voters that answer,** if they are a majority. Keeping a dead voter's last estimate was
  rejected on arithmetic: if it was the median, its growing bound would add about 2 ms a minute to every write, exactly
  while machines are failing. The price is a step, no larger than the skew between the middle voters, when the set changes.
- **An even count uses the lower median.** Spanning both middle clocks would make every write wait for their skew.
- **A wrong minority could hold that median.** With two clocks an hour slow and one correct voter down, the lower median of four
  was a slow clock. Among the clocks that could be the median of all voters, one within 100 ms of the previous estimate now wins, or else one within 1 s.
  With 1 s alone, two clocks that were 500 ms slow caused a step, and refusals, whenever a correct voter missed a round.
  Below 100 ms the choice stays independent of history, so nodes that hear the same voters agree. They can differ by the skew
  for one round after a voter fails. Stamps still increase, so that moves the end of a restored prefix and leaves no gap.
- **A new process has no previous estimate,** and used its own wall clock. If that was as wrong as two voters' while a third voter was down, it adopted their time, and later
  reported a step that made all volumes refuse 14 s (`TestClockSteps`, seed 111). When its first median is uncertain, it now asks the running voters for their cluster time.
  Its own clock decides only if none of them is synchronized.
