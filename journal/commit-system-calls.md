# System calls of a commit

**Method.** `strace -f -c` on the five nodes of `varve dev up`, on ext4, while fio writes 1,000 blocks of 4 KiB at depth 1 and 200 a second. One run each, on a loaded machine.
The counts include the voters' idle work, and tracing inflates those of waiting (`futex`, `epoll_pwait`, `nanosleep`). No latency was measured.

| Per commit | Before | Derived boot clock |
| --- | --- | --- |
| `clock_gettime` | 17.1 | under 0.25 |
| `timerfd_settime` | 19.4 | 18.8 |
| `epoll_pwait`; `futex`; `nanosleep` | 25.8; 16.1; 14.6 | 22.3; 14.4; 14.6 |
| `read`; `writev` | 10.4; 5.6 | 10.5; 5.6 |
| `io_submit`, and as many `io_getevents` | 3.1 | 3.1 |
| All | 126 | 103 |

**The clock.** `unix.ClockGettime` bypasses the vDSO, and [checked stamps](paused-machines.md#stamps) read cluster time several times on the writer and each member.
`CLOCK_BOOTTIME` is now Go's monotonic clock plus an offset, which is measured again whenever the wall clock has moved against it. That removes 17 calls; the other differences are noise.
Using the monotonic clock alone would have made every suspend a pause, with its refused instants.

[The member's side of a commit](commit-lane-member.md) continues with the takeover alarm.
