# A starved control group could be without a leader for over a minute

**Found by** `SweepTest`, on a machine with about four times as many busy threads as cores.

**How it showed.** Two of eight trials had no leader for 60 s, though every node was up. The same two passed on a calmer machine, among 56 that all did.
In those logs the seats were closed again and again with no failed write.

**Cause.** It came with [the fix for a steady delay](bug-steady-delay-stops-the-cluster.md). A seat without a leader was started again as soon as its timeouts
did not suit the delay, whether they were too short or too long. Starvation looks like a delay that comes and goes, so seats spent their time loading.
The simulator hid it, since its seats changed their timeouts without a restart.

**Fix.** `Timing` asks for a restart only when the timeouts have been far too short for as long as the allowance that is needed, or far too long for a minute.
Each restart for a delay at least doubles the allowance. The simulator's seats now keep the timeouts that they start with, as Ratis does, and are restarted by the same code.

**Test.** `SteadyDelayTest.aDelayThatComesAndGoesDoesNotKeepRestartingTheSeats` counts 3 restarts, and counted 34 with the old rule. `TimingTest` has the rule's edges.

A tester then starved 56 real nodes on six cores. The old build went through six leaders and finished no run, and this one had one gap, of 18 s.

**Cost.** When a real delay begins, the first leader under it comes later by about four round trips. No format or protocol changes.
