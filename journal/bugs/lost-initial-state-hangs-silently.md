# A run whose initial state was lost hung, and said nothing

**Found by** an independent review.

**How it showed.** Four of twelve machines, none a voter, were lost as a run began. The run stayed `running`, with no result and no reason, for as long as anyone watched.

**Cause.** Those machines had every copy of some of the submission. A fetch rightly waits for holders that may return, but `Launcher` timed only the fetches of checkpoints.

**Fix.** A submission is [kept as results are](../replication-policy.md), so that loss no longer takes it. If the program or the initial state does not come for 30 s all the same, the host reports it, and `status` names the nodes that are down.
Once they have been removed, the fetch finds the blob gone, and the run fails. It does not fail by a timer, since nothing can compute that state again, and the nodes may return.

**Test.** `DurabilityTest.aRunThatWaitsForItsInitialStateSaysSoAndFailsWhenThatIsGone`.
