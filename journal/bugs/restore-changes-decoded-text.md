# A restored reader of Shift_JIS decoded the same bytes to other text

**Found by.** An independent review.

**How it showed.** Four bytes gave three characters on the reference, and four after a restart of the cluster.

**Cause.** The decoder compares the rows of its table with one static array by identity, and an image copied that. The JDK
makes such charsets by reflection, where the search for hazards does not follow.

**Fix.** The array is numbered. The [search that finds it](jdk-singletons-copied.md) builds a reader and a writer for
every charset, and reads the code of all their parts.

**Test.** `CharsetsTest` restores a reader and a writer of every charset in the middle of random bytes, and
`JdkConstantsTest` does the same for copies. Both failed before.

**Cost.** None.
