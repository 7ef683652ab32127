# A confirmed run waits for a twin that never comes

**This bug is open** for a client that dies. No answer is wrong, and `idem status` says what to do.

**Found by** the black-box checker's `confirmed_runs`, with seed 1, at `c3db1325`.

**How it showed.** All nodes were killed for a few seconds, just after a run had been accepted. The process that was to submit its twin found every connection refused, and gave up at once, as a new command does.
`submit` exited with 1, and the run was still running, with no result, after two minutes of calm.

**Cause.** A run and its twin are two submissions, with a JVM's start, a check and a wiring between them.

**What is fixed.** The first process waits for the cluster, for up to a minute, and tries the twin three times. Ctrl-C meanwhile no longer says that the run goes on. `LostTwinTest` failed without the retry.

**What is left.** If the client dies in that gap, nobody submits the twin. A fix would wire and store both, and then have one entry of the ledger accept the pair.
The leader can't make a twin from the run's own initial state, since a wrong bit in the wiring would then be in both.
