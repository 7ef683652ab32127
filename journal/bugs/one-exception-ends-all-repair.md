# One exception ended all repair, and others failed or hung sound runs

**Found by** an independent review, by reading.

**How it would show.** After an exception in the repair of layers, no blob was copied or collected until the next election, and nothing was logged. One in placement or tracing failed the run, and one in a host's tick could hang it.

**Cause.** Each thread had a policy of its own for exceptions, or none.

**Fix.** [One rule](../one-rule-for-exceptions.md) for all of them.

**Test.** `ThrowingDutiesTest`, `ThrowingAdviceTest`, `ThrowingCachesTest`, `TryingAgainTest` and `ThrowingGuardTest`.

**Cost.** A run that meets a lasting bug fails after two more restores. The protocol has one more report.
