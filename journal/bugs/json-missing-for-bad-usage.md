# `--json` printed nothing for a bad option

**Found by.** A tester of the clients.

**How it showed.** `wait --timeout soon --json` exited with 2, and standard output was empty.

**Cause.** Mistakes in the command line, and a JVM's limits, were reported on paths that knew nothing of JSON.

**Fix.** Both print the error's JSON if `--json` is among the options.

**Test.** `WaitingTest.aBadOptionHasItsJson`. A JVM's limit takes the same path, and has no test of its own.

**Cost.** None.
