# A cyclic value was reported with a line on a cluster, and without one on the reference

**Found by** a tester of the engine and the check.

**How it showed.** An object that sent a record which holds itself halted on both executors, but with different reports, so `idem verify` called a sound run different.

**Cause.** The exception is made 500 levels down, and the JVM cuts its trace at 1,024 frames. The reference's encoder takes more frames for a level than the engine's,
so only the engine's trace reached the program.

**Fix.** `Misuse` gives the three exceptions that an encoder throws a trace that is long enough for the deepest value.

**Test.** `SameReportTest.aValueThatHoldsItselfIsReportedWhereItWasSent`.

**Cost.** None.
