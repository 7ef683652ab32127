# A vectorized loop ran on where an inner loop should have thrown

**Found by.** An independent review, by reading.

**How it showed.** In `for (int j = 0; Objects.checkIndex(j, 4) < n; j++)`, inside a vectorized loop and with `n` at 4, plain Java throws.
The kernel ran every iteration and gave a sum. So a node's result differed from the reference's, and a hot node's from a cold one's.

**Cause.** An inner loop whose only exit tests its counter becomes a `REPEAT`, which runs its whole body `n` times. But the code in front of that test
runs `n + 1` times. `InnerLoop` made sure that this code changes no variable, and overlooked that it may throw. The random grammar puts nothing there.

**Fix.** An inner loop is counted only if every path on which it may throw has passed the test. Any other runs under a mask, as a search does.
As many of 600 random loops run in vectors as before, 356.

**Test.** The first lines of `hard-loops.txt`, which `VectorizedLoopsTest.soDoTheHardCases` runs. It fails without the fix.
The rest of that file is from 75 more loops with aliases, exceptions, shared generators and overflows, which showed no other fault at either width.
