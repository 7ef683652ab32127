# Commons Math's distributions over a sample differ from plain Java's

**This bug is open.** No fix was built.

**Found by** a tester of the libraries.

**How it shows.** `new EnumeratedRealDistribution(generator, data)` draws other values for one seed than in plain Java, and gives 10 as the median of 10, 10, 40, 250, 900 and 7,000 in a mixed order, where plain Java gives 40. A cluster and the reference agree.

**Cause.** The constructor counts the sample in a `HashMap`, and keeps that map's order, which in Idem is the order of insertion. The draws are as valid as plain Java's. The quantile takes the order for ascending, which is the library's own mistake, and plain Java's 40 is luck.

**Why it stays,** by reasoning. The order of insertion is [a documented rule](../../docs/determinism.md), on which released programs' results rest. Giving this library Java's order would change the draws of runs that are already saved, so that they would no longer verify.

**Test.** `LibrariesTest.aDistributionOverASampleGivesPlainJavasValues` is expected to fail.
