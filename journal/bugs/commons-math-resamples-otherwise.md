# Commons Math's distributions over a sample differed from plain Java's

**Found by** a tester of the libraries.

**How it showed.** `new EnumeratedRealDistribution(generator, data)` drew other values for one seed than in plain Java, and gave 10 as the median of 10, 10, 40, 250, 900 and 7,000 in a mixed order, where plain Java gives 40. A cluster and the reference agreed.

**Cause.** The constructor counts the sample in a `HashMap`, and keeps that map's order, which in Idem is the order of insertion. The quantile takes the order for ascending, which is the library's own mistake: plain Java's 40 is luck, and its median of 1 to 5 is wrong.

**Fix.** `SampleDistributions` has the constructors for doubles and for integers read their counts in the JDK's own order. For boxes of one class, no address enters that order. So the draws and moments are plain Java's.

That alone would have made the quantiles of a sorted sample, which were right in 0.2.0, as wrong as plain Java's. So `SampleCounts` checks each quantile against the counts. A right one is returned. In place of a wrong one, a sorted sample gets the true one, and an unsorted sample halts its object.
The first version halted for both, which would have stopped released programs whose answers were right. A distribution of values and weights is left as it is in plain Java.

Giving every map in a library the JDK's order was not built. It would change the results of released programs that rest on [the documented order](../../docs/determinism.md).

**The same mistake elsewhere.** We searched Commons Math's source for hash tables. The others are looked up, copied by key, or handed out as collections. The old microsphere interpolation reads one in order, which decides only exact ties.
The classes of Commons RNG, Statistics and Numbers name no hash table of the JDK's.

The manual also warned that equal boxes change what Guava's min-max priority queue removes through an iterator. A million random queues were each run in plain Java with distinct boxes and with shared ones, which is what Idem's `==` amounts to.
Every element was visited once, and a removal by value left the right ones, in all of them. In 1.9% the order of the visits differed, which Guava leaves open.

**Tests.** `LibrariesTest.aDistributionOverASampleGivesPlainJavasValues`, `aSamplesQuantileThatIsWrongInPlainJavaFails`, and the use `CommonsMathSamples`. `aSortedSampleKeepsItsTrueQuantiles`, the use `GuavaMinMaxQueue` and `LibraryLimitsTest` guard what was already right.

**Cost.** A run of 0.2.0 that drew from such a distribution is verified only by 0.2.0. A distribution of doubles keeps its counts, which about doubles its size.
