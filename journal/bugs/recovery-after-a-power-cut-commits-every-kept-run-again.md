# A recovery committed every kept run again

**Found by** a tester of large sizes.

**How it showed.** Three nodes kept 7,939 runs, and lost power. Two came back. `cluster recover --destroyed` took 213 s, in which the cluster served nobody.

**Cause.** For each run, the recovery looked for the leader and had an entry committed, which walked and copied all the runs. It then made another round trip for each run's listing.

**Fix.** A request has about a page of results, from up to 200 runs. The leader tries them on a copy of its ledger, and commits in one entry those that change anything (`Ledger.lackedOf`).
That is exact, where a summary of counts would have missed a new holder or a hold. Small runs' listings come back in the same batches, and an entry no longer walks the runs ([`RunTable`](../indexes-exchange-news.md#the-ledger)).
A profile then showed a large part of the remaining time in the command's own report, which compared each run with every other to find the numbers and keys that had changed hands.

**Test.** `ManyKeptRunsTest.aRecoveryCommitsNoRunThatTheLedgerHas`.

**Cost.** A new kind of entry in the log.

**Real runs were still committed.** That test's runs had themselves been added by a recovery. With 10,000 real ones, the first recovery logged all of them again, in 6.6 MB.
Stopping a stopped run once more gives it a plain ticket for the queue, and other empty arrays than a snapshot's, and either made it seem changed. `RunRecord.addsNothingTo` now looks past both.
`norOneThatRanBesideOthers` and `norOneThatWasInASnapshot` fail without that. The recovery then logged under a kilobyte, but [took no less time](../indexes-exchange-news.md#real-runs).
