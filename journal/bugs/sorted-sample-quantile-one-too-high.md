# A sorted sample's quantile was one value too high

**Found by** a tester of [the fix for Commons Math's samples](commons-math-resamples-otherwise.md), which caused it.

**How it showed.** The quantile of 1, 2, 3 and 4 at 0.75 was 4, where the library's definition and version 0.2.0 give 3. So it was for 58 of 5,400 quantiles of sorted samples.

**Cause.** The check of the library's answer let the upper neighbour pass where the probability falls on a step. It let NaN pass anywhere.

**Fix.** A sorted sample's quantile always comes from its counts, as in 0.2.0. For any other sample the check refuses the upper neighbour, and takes NaN for the largest value.

**Test.** `LibrariesTest.aQuantileOnAStepIsNeverTheUpperNeighbour` fails without the fix.

**Cost.** None.
