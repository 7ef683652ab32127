# A test against two bounds saved wrong bytes

**Found by** a tester of the core.

**How it showed.** `amount < low || amount > high`, with bounds such as `capped ? 0 : Integer.MIN_VALUE` and `capped ? 1000 : Integer.MAX_VALUE`, called amounts outside
the open range. The counts differed in every run, on the reference and on a cluster, with exit code 0 and no fault.

**Cause.** The optimizing compiler of JDK 25.0.3 folds two tests of one int into one against the size of their range, and that size overflows for the range of every int (JDK-8346420).
No flag turns the fold off.

**Fix.** The rewrites turn `a > b` into `b < a`, and `a <= b` into `b >= a`, unless `b` is a literal. The fold needs the same left operand in both tests, so what is left to fold excludes its upper bound,
and can't overflow. Hiding the bound behind an addition was rejected: that costs time in loops, and leaves the fold for a lower bound of `MIN_VALUE` or one more. `Loops` knows the mirrored test, so loops poll as before.
The JDK's own code is not rewritten. No member of it is known to make such a test of a caller's bounds.

**Test.** `MiscompiledTest.twoTestsOfOneIntAreNotFoldedIntoAWrongOne`, with five forms, of which four were wrong.

**Cost.** One byte of code for each such test, and no instruction. A closed range takes two comparisons where it sometimes took one.
