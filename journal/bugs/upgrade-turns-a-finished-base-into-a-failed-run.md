# A rolling upgrade turned a finished base into a failed run

**Found by** a tester of the operator's tools.

**How it showed.** A what-if was running when the nodes were restarted on a JDK with other time zones. It started again, published other bytes and failed, as it should. But its base, which had finished long before, was then listed as failed and disputed for good.

**Cause.** `Bases.spreadingDisputes` took a disagreement between two builds for one of a run with itself, and marked all the runs with which it might have shared tasks.

**Fix.** A run that has changed builds disputes none of its sources, from which it can take nothing on the new build. The first entry of each leader lifts such marks of the release, as long as the run that caused them is kept.
That also gives the same ledger to a voter that replays the release's log and to one that has its snapshot.

**Tests.** Two cases of `BasesTest`.

**Cost.** If a base did give a wrong reply to a run, and only a later build's replay shows that, the base is not marked. Nothing can tell that from a change between the builds.
