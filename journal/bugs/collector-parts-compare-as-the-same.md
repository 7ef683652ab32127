# == on the parts of collectors, and on two of a formatter's queries

**Found by** a review of what [an earlier fix](unlike-jdk-objects-are-the-same.md) had left.

**The parts of collectors are no bug.** `Identities` would take two stateless ones for the same, but no program can hold one: of `Collector`'s members, the check allows only `of`.

**How the same mistake did show.** `DateTimeFormatter.parsedExcessDays() == DateTimeFormatter.parsedLeapSecond()` was true on the reference, where plain Java says false.

**Cause.** They are stateless lambdas of one class and interface. Since static fields hold them, they were not in the list of those that are compared by identity.

**Fix.** They are in that list now.

**Test.** `Singletons.AlikeButNotTheSame` in the corpus has that comparison, and `Loopholes.PartsOfCollectors` must be refused.

**Cost.** None.
