# Commons Math resamples otherwise than in plain Java

**Found by** a tester of libraries.

**How it showed.** With one seed, an `EnumeratedRealDistribution` over a sample drew other values than in plain Java, and gave another median. The cluster and the reference agreed.

**Cause.** The library counts the sample in a `HashMap`, and keeps that map's order, which Java leaves open. Idem's maps keep the order of insertion. Both series of draws have the same distribution, and the library's quantile is right only if that order happens to be sorted.

**No change of the code.** Plain Java's order would change the bytes of every released program that walks a hash map. The manual had said that such a library gives plain Java's answers, and now names this case, and how to avoid it.
The same tester saw six more calls halt their object, and `MinMaxPriorityQueue` differ, each once. The manual lists those too. No test shows them.
