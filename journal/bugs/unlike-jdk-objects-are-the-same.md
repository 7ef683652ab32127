# == was true for some of the JDK's objects that are not the same

**Found by.** A tester of the core.

**How it showed.** `firstDayOfMonth() == lastDayOfMonth()` was true, and so was `==` on two empty `asLifoQueue`s.

**Cause.** `Identities` took any two stateless lambdas of one class and interface for one, and any empty wrapper of
`Collections` for a singleton.

**Fix.** Lambdas that copies keep by number are compared by identity, and only the real singletons of `Collections` count as
such. An empty `Set.of()` or `Map.of()` is now the JDK's own. Left: the stateless parts of a collector that has no number are
still compared by their class and interface, since a restore makes them anew. [No program can get those](collector-parts-compare-as-the-same.md).

**Test.** `Singletons.AlikeButNotTheSame` in the corpus, which failed before.

**Cost.** None.
