# A function that changed what it captured, or a shared element, gave a wrong total

**Found by.** An independent review saw it for captures, and a tester of the collections for broadcasts and joins.

**How it showed.** `filter(seen::add)` kept all 200,000 rows of 3,000 keys. A join that paid claims out of an aggregate limit of 100,000 paid 306,784. Both ended with exit code 0, on the reference too.

**Cause.** Each task has its own copy of its captures, its broadcasts and a hot key's right rows. A shuffle also gives each element its own copy of an array that several held.

**Fix.** A task fails, and says what was changed and through which kind of function. [The design](../changes-to-shared-values.md) has the options, and what is still not seen.

**Test.** `RandomPipelinesTest` compares random pipelines with the JDK's streams. The corpus's `DatasetChanges` has each other way to share, which `OneOutcomeTest` runs on the reference, in the simulator and on nodes.
Two tests had asserted the old behaviour. `ChangesWhatItCaptures` now expects the failure, as `ChangesABroadcast`. `Claims.Brackets` counted in a captured array to show where tasks begin, and now counts identity hashes.

**Cost.** A captured scratch array or cache, which did no harm, now fails the run too. The design has the times.
