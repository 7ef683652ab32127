# A mark of 0 passed the test for 16 or more

**Found by** trying the faults that OpenJDK has mended since Java 25.

**How it showed.** A hot method tested a mark against 16, through a helper, and then against 8, and neither branch had ever been taken. The first mark below 8 took the first branch, with exit code 0.

**Cause.** The optimizing compiler of JDK 25.0.3 folds two tests of one int, and lets the interpreter repeat the first if the folded test fails. If it has moved that first test into the helper's branches,
the interpreter is handed a constant in place of the helper's result (JDK-8376400). [Mirroring comparisons](jit-folds-a-range-test-wrongly.md) does not prevent this fold.

**Fix.** `SplitIfBlocks`, which moves the test, is off in every JVM that runs programs.

**Test.** `MiscompiledTest.theSecondOfTwoRareBranchesIsNotTakenForTheFirst`.

**Cost.** Some branches stay that the compiler would have removed. See [the measurements](../why-the-optimizing-compiler-stays.md).
