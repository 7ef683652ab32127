# The check called a constant map's methods, and blamed an initializer

**Found by.** An independent review.

**How it showed.** A wrapped map that can't be listed stopped the check with `UnsupportedOperationException`.

**Cause.** To number a map's views, the check asked each of the JDK's maps for them, and a wrapper passed that on to the
program's map.

**Fix.** Views are made only if no map of the program's is behind the wrappers. The comparator of a range no longer runs
either, since [ranges are not shared](shared-range-caches-its-size.md).

**Test.** `Linking.ConstantMapThatCannotBeListed` in the corpus, which failed before.

**Cost.** None.
