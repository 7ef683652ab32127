# Two objects that formatted money at once could get "null" for the symbol

**Found by.** An independent review.

**How it showed.** `null1,234.50`, in 4 of 8,000 amounts of one object and none of the other.

**Cause.** The JDK adds the code and then the sign of a currency to an array that it has already cached for the process,
without a lock.

**Fix.** `JdkStatics` keeps that entry out of the cache, for both providers of locale data. `JdkCachesTest` now follows
cached entries through the JDK's bytecode, and each method that writes to one needs a verdict. It finds this bug, the older
one of the zones' names, and one more, by reading: the Hijrah calendar loads its tables without a lock, and resets the
lengths of its months as it does. `JdkStatics` now loads them first.

**Test.** `JdkStaticsTest.aCurrencysSignIsNeverReadFromAnEntryThatIsHalfFilled` stages the moment between the two stores, and
failed before. The race of the Hijrah calendar was never seen, and has no test of its own.

**Cost.** Each new number format looks up its symbols again, and each process reads the Hijrah calendar's file. Not measured.
