# Rows with bit sets ignored `withMemory`

**Found by.** A tester of what programs compute.

**How it showed.** A grouping of 120,000 bit sets of 8 KiB ran a node out of memory, where the same words in arrays took several passes.

**Cause.** `Columns.weight` had no case for a `BitSet`, nor for the value of a `Future.of`.

**Fix.** It has both. Every other kind of value has a case, or a fixed size. An input file still counts as small, since its weight must not show how a table was cut.

**Test.** `LargeCollectionsTest.bitSetsCountAgainstTheMemory`.

**Cost.** A stage that captures a large one is cut into fewer tasks, which moves a reduction's brackets.
