# A masked loop counter lost its mask

**Found by** an independent review.

**How it showed.** `for (int i = start & 0xffff; i > 0; i = (i - 1) & 0x7fff)` counted straight down from 40,000 once it was hot. Three nodes saved the wrong sum, and `idem verify` called it identical,
since it had the same compiler. The mask could also be an argument, the first operand, two masks, or a shift to the left and back.

**Cause.** C2 drops the truncation of a counter that it believes can't wrap. It knows three: `& 0x7fff`, `<< 16 >> 16`, which is also a cast to `short`, and `<< 8 >> 8`. It takes the first for 16 bits (JDK-8386591),
reads an unsigned test in front of the loop as a signed one (JDK-8385855), and takes an unknown range for an empty one (JDK-8386830). No flag turns this off.

**Fix.** `OpaqueOperands` adds a zero that C2 can't see to an operand of each operation that could become such a truncation, so the counter has no constant step, and the loop is left as it is written.
That closes all three. Restricting it to loops was rejected, since the step may be in a helper. Other literal masks and shifts are untouched.

**Test.** `MiscompiledIntegersTest.aCounterThatIsCutToFewerBitsStillWraps`.

**Cost.** Such loops are not unrolled. An `&` or a right shift of an int by a variable takes a load and an addition more. See [the measurements](../why-the-optimizing-compiler-stays.md).
