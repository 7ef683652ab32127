# The dashboard and the Java client gave stale answers, though a live disk knew better

**Found by** reading [the fix for the commands](stale-answers-beside-a-disk-that-knows-better.md), which covered only those.

**How it showed.** Beside a disk with runs of another history, the dashboard served run 1 and its results though that disk's run 1 was another, listed too few
results of run 2, and said that there was no run 4. Its page and metrics showed nothing amiss. `ClusterClient` gave the same answers, and would cancel by such a number.

**Cause.** The leader tells of its doubts only in the cluster's status, and only the commands looked there.

**Fix.** `ClusterStatus` now says why a number or a list of results is in doubt, for all three.
- `ClusterClient` throws if a number may mean a forgotten run, or if it would list the results of a run of which a disk knows more. Whoever follows a run is checked at its start and its end.
  A caller that judges for itself says `leaveDoubtsToCaller`. The commands do, since they take identities too, and so does the audit, which wants the cluster's own word.
- The dashboard judges a name as the commands do, also by the file `submitted`, and takes an identity in place of a number. It answers with status 409 where they exit with an error.
  The page and `/status` have their warnings, and the metric `idem_control_stale` is 1 while there is any.

As for the commands, nothing is known until the leader has heard the disk's index. The Java client has no folder, so it knows nothing of `submitted`.

**Test.** `AroundARecoveryTest.norDoesTheJavaClient`, `norDoesTheDashboard` and `theDashboardHeedsTheRunsThatWereSubmittedWithItsFolder`. Each fails without the fix.

**Cost.** One more request to the leader for each such call of the Java client, and each second for an open page.
