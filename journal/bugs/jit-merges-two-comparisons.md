# A signed and an unsigned test of one pair were merged

**Found by** an independent review, with generated expressions.

**How it showed.** `(band >= 0 && band < bands.length) || band > bands.length` was wrong for negative bands once it was hot, with exit code 0. Plain Java gets that form right:
[our mirroring of `>`](jit-folds-a-range-test-wrongly.md) brought the fault on. Nine neighbouring forms were wrong too, most of them also in plain Java: with `==`, with a difference that is compared
with zero, spread over two helpers, with `compareUnsigned` of ints or of longs, with `Integer.compare`, and with `MIN_VALUE` added to both sides.

**Cause.** C2 merges two neighbouring tests of `(a, b)` and `(b, a)` without asking whether both are signed (JDK-8385157). It makes unsigned tests out of range tests, `compareUnsigned` and biased operands.
No flag turns the merge off.

**Fix.** `OpaqueOperands` adds a zero that C2 can't see to the right operand of each comparison of two ints or longs, and of `compare` and `compareUnsigned`. The tests are then of `(a, b + 0)` and
`(b, a + 0)`, which are no such pair, however they were inlined. Two kinds are left as they are. C2 moves a literal to the right, so tests against one are never in opposite orders. And one test for
each loop stays, since a zero that any call might change would keep C2 from counting the loop. The fault needs two untouched tests of one pair side by side, such as two of the JDK's.

These were rejected, by reasoning alone:
- One order of operands for each method, or dropping the mirroring, leaves the forms that are spread over helpers.
- Comparing ints as longs does nothing for longs.
- A blackhole between the tests would cost no instruction, but needs an option at the JVM's start, which a test's JVM lacks.

**Test.** `MiscompiledIntegersTest.aSignedComparisonIsNotMergedWithAnUnsignedOne`. Ten of its eleven forms were wrong.

**Cost.** Four bytes of code, a load and an addition for each such comparison. See [the measurements](../looking-for-faults-of-c2.md#what-the-new-rewrites-cost).
