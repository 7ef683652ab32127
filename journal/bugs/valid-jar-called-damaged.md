# The check called a valid method of moderate size damaged

**Found by.** An independent review.

**How it showed.** A method with 400 formulas was refused as corrupt, and one with 100 waits among its operands broke the
check.

**Cause.** ASM limits its work for one method, and the check took the exception for corruption.

**Fix.** `ClassFiles` raises the limits for writing, so the second is accepted. Wherever writing or an analysis still passes
a limit, the method is refused by name as `too-large`. That is what becomes of the 400 formulas.

**Test.** Two cases of `UnusualCodeTest`, with 100 and 250 waits, which failed before. The formulas were tried, but take too
long to keep as a test.

**Cost.** None.
