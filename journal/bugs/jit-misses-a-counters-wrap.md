# A masked loop counter lost its mask

**Found by** an independent review.

**How it showed.** `for (int i = start & 0xffff; i > 0; i = (i - 1) & 0x7fff)` counted straight down from 40,000 once it was hot. Three nodes saved the wrong sum, and `idem verify` called it identical,
since it had the same compiler. The mask could also be an argument, the first operand, two masks, or a shift to the left and back.

**Cause.** C2 drops the truncation of a counter that it believes can't wrap. It knows three: `& 0x7fff`, `<< 16 >> 16`, which is also a cast to `short`, and `<< 8 >> 8`. It takes the first for 16 bits (JDK-8386591),
reads an unsigned test in front of the loop as a signed one (JDK-8385855), and takes an unknown range for an empty one (JDK-8386830). No flag turns this off.

**Fix.** `OpaqueOperands` adds a zero that C2 can't see to each operation that could become such a truncation, so the counter has no constant step, and the loop is left as it is written.
That closes all three. Restricting it to loops was rejected, since the step may be in a helper. Other literal masks and shifts are untouched, and so is a result that is used up at once, such as an index.

The first version knew only `&`, the right shifts and the cast. Within minutes [the generator](../looking-for-faults-of-c2.md) found that C2 also makes the mask out of `Integer.remainderUnsigned(i - 1, 32768)` and of
`(int) ((i - 1) & 0x7fffL)`. So remainders, the same operations on longs, and the JDK's methods for them are covered too. An independent review then added `<< 17 >>> 16 >>> 1` and `divideUnsigned`, so every unsigned shift that leaves 15 bits or more is covered.
A second look found three more: `Integer.rotateRight((i - 1) << 17, 17)`, and two of the uses that had been taken for final, an exclusive or whose other side turns out to be zero, and a cast to `double` and back.
Of exclusive ors, only a hash's `x ^ x >>> n` is now left alone. The list has thus grown three times, and is not proved complete. Adding the zero wherever a loop stores to a local would not depend on such a list,
but would miss `IntStream.iterate`, and slow every running maximum.
Adding the zero to the result of a cast to `short` made a loop that stores shorts fourteen times as slow, for a reason that we did not find. There it is added to the operand.

**Test.** `MiscompiledIntegersTest.aCounterThatIsCutToFewerBitsStillWraps`. Twelve of its fifteen forms were wrong. The two with `short` counters and the one behind an unsigned test were not.

**Cost.** Such loops are not unrolled. An `&`, a `%` or a right shift by a variable, and most unsigned shifts, take a load and an addition more. See [the measurements](../looking-for-faults-of-c2.md#what-the-new-rewrites-cost).
