# A constant range of a TreeSet was shared, though reading it changes it

**Found by.** An independent review.

**How it showed.** Two objects asked for its size, and only the first ran the comparator.

**Cause.** Every `StableTreeSet` was taken to be unchanged by reading, but a range keeps its size.

**Fix.** Only a set with a whole tree behind it is shared. The descending view of a whole tree keeps its size too, but has no
bounds, so counting it compares nothing.

**Test.** `Loopholes.RangeThatCountsItsSize` in the corpus, which failed before.

**Cost.** Each object that uses a constant range copies it.
