# A confirmed run waits for a twin that never comes

**Found by** the black-box checker's `confirmed_runs`, with seed 1, at `c3db1325`.

**How it showed.** All nodes were killed for a few seconds, just after a run had been accepted. The process that was to submit its twin found every connection refused, and gave up at once, as a new command does.
`submit` exited with 1, and the run was still running, with no result, after two minutes of calm.

**Cause.** A run and its twin are two submissions, with a JVM's start, a check and a wiring between them.

**First fix.** The first process waits for the cluster, for up to a minute, and tries the twin three times. Ctrl-C meanwhile no longer says that the run goes on. `LostTwinTest` failed without the retry.

**Second fix.** If the client died in that gap, nobody submitted the twin. Wiring both first, for one entry to accept the pair, would hold every confirmed run back by the slower wiring, and would not help `--twin-elsewhere`.
The leader can't make a twin from the run's own initial state, since a wrong bit in the wiring would then be in both. But since [rolling upgrades](../rolling-upgrades.md) a node can wire a run anew, so `MissingTwins` has one of the twins' nodes do that after 30 s.

The test used to ask, at once after the kill, for either a twin or no running run. It now waits for the run to finish with the right result, and with a twin.

**Third fix.** A run that no node could wire still waited for ever. The cluster now [keeps all that a wiring read](some-runs-fail-in-an-upgrade.md), so that is left to a wiring which needs more heap than a node has, or which another build refuses.
Such a run fails, with the node's reason, a minute after the refusal. A client with a larger heap may be slower than that, so one that is wiring the twin says so every 5 s, and the minute begins again.

**Test.** `TwinTest.aRunEndsIfNeitherAClientNorANodeCanGiveItATwin`, which was expected to fail, and `butItWaitsForAClientThatIsStillWiringOne`.

**Cost.** One more request in the protocol. With `--twin-elsewhere`, the twin of such a run must be begun within about 90 s.
