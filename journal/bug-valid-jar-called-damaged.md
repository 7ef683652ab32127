# The check called a valid method of moderate size damaged

**Found by.** An independent review.

**How it showed.** A method with 400 formulas was refused as corrupt, and one with 100 waits among its operands broke the
check.

**Cause.** ASM limits its work for one method, and the check took the exception for corruption.

**Fix.** `ClassFiles` raises the limits for writing. Wherever writing or an analysis still passes one, the method is refused
by name as `too-large`.

**Test.** Two cases of `UnusualCodeTest`, which failed before.

**Cost.** None.
