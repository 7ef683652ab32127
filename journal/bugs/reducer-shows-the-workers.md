# A reducer with identity hashes gave other bytes with other workers

**Found by.** An independent review. The manual named it as a limit.

**Cause.** Totals are reduced in a worker, which counted identity hashes on through all its buckets. Which buckets those are depends on `withWorkers`, and how often they are filled on `withMemory`.

**Fix.** `Pile` has the worker count from 1 again at each reduction, as a task does. When a pile is reduced follows from its own rows alone.

**Test.** `CollectionsTest.bracketsDependOnNeitherTheFilesNorTheWorkersNorThePasses`, whose `countedByKey` now adds identity hashes.

**Cost.** Such a reducer gives other bytes than before.
