# A run waited minutes for a checkpoint that took seconds to compute

**Found by** an independent review, against the rule that a run carries on without data that can be computed again.

**How it showed.** In the simulator, a run of a few seconds lost an owner and the three holders of its checkpoint. It started again after 212 s.

**Cause.** After the host's 30 s, [the coordinator waited](short-outage-restarts-the-whole-run.md) for three minutes, or for as long as the run had taken.

**Fix.** It waits for a minute, or for a tenth of the work that going back would lose if that is longer. So a run of half an hour still outwaits a reboot. A run with a fallback waits no longer than that work would take, as before.
A first fix had no floor, and so let a pause of 45 s cost a young run its work again. Not waiting at all was not built: a switch that restarts would then cost a run all its hours.

Two other waits were listed with this one, and stay. While most voters are full, a result can't be stored, and a run can't carry on without its results. A `submit` can't tell a cluster that has gone from one that will return.

**Test.** `OutageTest.oneThatTookSecondsIsComputedAgainAfterTheLeastWait` allows 100 s. The case that outwaits 170 s now has a run whose work seems to have taken half an hour.
The simulator excused no new start after an outage of under three minutes, and now none after one of under 85 s. `OutageTimerTest` has the new times.

**Cost.** A run whose holders return after its wait has lost its work. No format or protocol changed.

**Later** the wait was [bounded by the work that it saves](../outages.md#the-wait-for-a-checkpoint). That gave up the cases of `aCheckpointWhoseHoldersAreAwayIsWaitedFor` in which a young run outwaits a pause.
