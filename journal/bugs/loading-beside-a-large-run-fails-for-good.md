# A run failed for good if another had filled the heap while its classes loaded

**Found by** a tester of the engine.

**How it showed.** A run with a constant of 140 MiB was tried beside one that held 300 MiB of 600, and failed within 2 s. It finished once the other had gone.

**Cause.** The host took any failure to load the program for the program's own.

**Fix.** Every failure of a host goes through one method, which first asks whether memory ran out. It is part of [one decision](../one-decision-that-a-run-does-not-fit.md).

**Test.** `OtherRunsMemoryTest.norForMeetingAnotherRunsStateWhileItsConstantsAreMade`.

**Cost.** None that was measured.
