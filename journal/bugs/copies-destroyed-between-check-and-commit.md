# Copies can be destroyed between the leader's check and the commit

**This can't be fixed, and breaks no promise.** All of this page is reasoning.

**Found by** reading, with [the fix that added the check](saved-after-its-copies-are-gone.md).

**The case.** `ReplicationCheck` hears from a majority of the voters that they hold a program or an outcome. All the copies are then destroyed, and the entry is committed.

**Why no check can close it.** Whatever the protocol, some holder's answer is the last before the client is told. Destroy the copies just after that answer is sent. The leader then gets the same messages as if nothing had happened, and must do the same.
A further check only moves that moment. Nor would it gain anything: copies that go just after the commit leave the same ledger and the same disks, and no client can tell which it was.

**Why it is outside the promises.** It takes the loss of a majority of the voters' copies at once. Losses that come one at a time can't add up behind a slow commit, since the holders are asked again if check and commit take over two seconds, before the client or the coordinator may drop its bytes.

**What happens then.** The loss is reported, as any other is. A run that lacks its program says so and fails, which `DurabilityTest.aRunThatWaitsForItsInitialStateSaysSoAndFailsWhenThatIsGone` shows by destroying the copies at the very commit.
A lost receipt is named by `status` and by [a recovery](recovery-report-omits-a-lost-receipt.md).
