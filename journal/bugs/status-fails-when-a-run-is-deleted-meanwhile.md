# `status` failed if a run was deleted while it asked the nodes

**Found by** an independent check of the promises.

**How it showed.** A plain `status` exited with 1, and "there is no run 20".

**Cause.** It asked for the trace of each run that had been running in its first answer, and let the refusal end it.

**Fix.** A deleted run's trace is empty, as an old run's is. `status RUN` says that the run has just been deleted, where it threw.

**Test.** `DeletedMeanwhileTest.itsTraceIsEmpty`.

**Cost.** None that was measured.
