# A starved control group could be without a leader for over a minute

The needless restarts are fixed here, and [the needless elections](starved-voters-hold-elections.md) were later.

**Found by** `SweepTest`, on a machine with about four times as many busy threads as cores.

**How it showed.** Two of eight trials had no leader for 60 s, though every node was up. The same two passed on a calmer machine, among 56 that all did.
In those logs the seats were closed again and again with no failed write.

**Cause.** It came with [the fix for a steady delay](steady-delay-stops-the-cluster.md). A seat without a leader was started again as soon as its timeouts
did not suit the delay, whether they were too short or too long. Starvation looks like a delay that comes and goes, so seats spent their time loading.
The simulator hid it, since its seats changed their timeouts without a restart.

**Fix.** `Timing` asks for a restart only when the timeouts have been far too short for as long as the allowance that is needed, or far too long for a minute.
Each restart for a delay at least doubles the allowance. The simulator's seats now keep the timeouts that they start with, as Ratis does, and are restarted by the same code.

**Test.** `SteadyDelayTest.aDelayThatComesAndGoesDoesNotKeepRestartingTheSeats` counts 3 restarts, and counted 34 with the old rule. `ElectionTimeoutsTest` has the rule's edges.

**A second cause.** A tester then starved 56 real nodes on six cores. The old build went through six leaders, with gaps of up to 37 s, and finished no run. This one had two leaders
and finished four runs in one trial. In another it had six, with gaps of up to 16 s, and answered no `status` for 158 s. One quick answer ends a delay, and a starved machine gives many, so the timeouts seldom grew.

Now a voter's own `Stalls` count as a delay, from the third in a minute, and for a minute. Its next server has timeouts to suit, and as a leader bears a pause, and a silent majority, for longer too.
Five real nodes were each stopped for up to 3 s in every 3.5 s. In three stretches of 70 s they went through 17, 12 and 9 terms before, and through 6, 0 and 0 now (one trial each).
`HealthTest.starvedVotersSoonStopHoldingElections` is the same in the simulator. The 56 nodes were not tried again.

**A third cause.** That test failed on 7 of 60 seeds, always for a seat that restarted a second time, a minute or more into the spell. Its first allowance, of 4 to 5 s, came from the second longest of its first few stalls, and the later need of 10 to 11 s was over twice that.
A new server now provides for the longest stall, up to twice the usual one (`Stalls.expectedNs`). Two of the 60 seeds still fail: in one all the first stalls were short, and in the other a leader kept its first timeouts.

**What was left.** Ratis reads its timeouts once, and a leader stepped down by itself when they ran out. So the first leaders of a starved spell still fell.

**Cost.** When a real delay begins, the first leader under it comes later by about four round trips. A starved voter waits for up to 20 s before it stands by itself, though a leader that its judges miss is succeeded as soon as before. No format or protocol changes.
