# A long call on a tight heap all but stopped other runs

**Found by** an independent review of 0.3.0.

**How it showed.** One run held a third of the heap, inside a stream of the JDK's. A second run, with two seconds of work and a free core, had not ended after 100 s.

**Cause.** On a tight heap `MemoryGuard` has runs take turns, and before each it waited 2 s for the one that can't rest. The others got 20 ms in every 6 s.
Reading showed two more faults of the same round robin. A run of many calls of a second or two got a hundred times the others' time, and priorities counted for nothing.

**Fix.** `CoreTurns` waits for a task once. One that is still running after 2 s is *overdue*, and the others take their turns beside it. Each turn goes to the run with work that has had least time for its weight, and an overrun is charged in full.
On a full heap the guard still holds all runs and watches for 2 s, so an overdue task that is what grows is still the one that is blamed.

**Test.** `MemoryGuardTest.aLongCallOnATightHeapLeavesOtherRunsTheirCores` has lost its mark, and `CoreTurnsTest` has the other two.

**Cost.** A sudden allocation of an overdue task can now make another run's allocation fail. That run has had company, so it goes back to the queue and does not fail.
