# One slow node delays the verdicts on all the others

**This bug is open.** It costs only time, and the bug whose fix brought it was worse.

**Found by** a tester of the fixes for delays.

**How it showed.** After one node had had a delay of 7 s, and had been killed, a paused node was suspected after 61 s instead of 2.

**Cause.** It came with [the fix for a steady delay](bug-steady-delay-stops-the-cluster.md). `RoundTrips.allowance()` is the most that any peer needs, and outlasts that peer.

**A way to fix it.** Judge each node by its own delay. Only calls of the control group measure one so far, so most judges would first need theirs.

**Test.** A case of `SteadyDelayTest`, which is expected to fail.
