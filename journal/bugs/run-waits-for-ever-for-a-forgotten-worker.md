# A run that fitted the rest waited without end for a forgotten worker

**Found by** a tester of the engine.

**How it showed.** A worker was killed and forgotten. The run saved nothing more, and `status` said that it waited for "the others ()".

**Cause.** A stand-in took the worker's place among the absent, so the lower limit for shelter held for ever.

**Fix.** Stand-ins are not expected back. The run is tried under the ordinary limit, and waits for new workers only if it fills that. `status` then says so. It is part of [one decision](../one-decision-that-a-run-does-not-fit.md).

**Test.** `TightHeapsTest.orOnceTheDeadWorkerIsForgotten`.

**Cost.** None that was measured.
