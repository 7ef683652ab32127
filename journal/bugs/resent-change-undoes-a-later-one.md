# A change that was sent again undid a later one

**Found by** a tester of the holds, by reading, and then shown on real processes by another.

**How it showed.** The answer to `retention`, `cluster set`, a hold, a drain or its undoing was lost. Another operator made a later change, and the first client's next try undid that. A rule that had been turned off was on again.
A report that a run is archived came back after it had been taken back, and a removal took the next node at the same address.

**Cause.** Each could be made twice without harm only if nothing came in between.

**Fix.** A client gives each such change a `CommandId`, and the ledger applies it once (`Entry.Once`, `RecentCommands`). It remembers the latest 1,024. One that began before those, or in another generation, is refused with a message that says so.
Cancels, deletions and revocations need none, since nothing undoes them. Nor does having the rule wait for the archive, which only keeps runs.

**A submission** that was sent again across a recovery could name a disk that the new roster lacks, and was accepted. By reasoning, a fetch would wait for that disk for ever once the other copies had gone. The leader now has such blobs stored again.

**Test.** Three cases of `ResentChangesTest`, and `DeletionsTest.aReportThatIsSentAgainStaysTakenBack`, fail without the fixes.

**Cost.** One more status for each such change, so a drain now waits for a recovery to end. An entry, a field in six requests, and up to 20 KB in the ledger.
