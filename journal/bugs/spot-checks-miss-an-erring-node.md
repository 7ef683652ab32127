# Spot checks missed a node that erred in most of its requests

**Found by** `SpotCheckTest`, in one of its three seeds at `1eb7dc63`.

**How it showed.** A node got one product in 500 wrong, and its run saved all 1,000 results with no error.

**Cause.** The node had six checks. A sample ended after 4 ms of a class's work, which there is often one request of 300 products, and so misses the fault two times in five. When the budget was short, a sample could also pass over the very class that erred.
Both save on comparing, but a simulated check costs 20 ms whatever it holds. So any change of schedules drew the lottery again. A real check has a cost of its own too, which was not measured.

**Fix.** While comparing is under a quarter of a check's cost, samples double, up to 32 ms of each class, and no class is passed over. They halve again once it is over half. The budgets are as they were.

| of 60 seeds | caught by a move | by a spot check | results saved by then: the median, and the five most |
| --- | --- | --- | --- |
| before | 10 | 50 | 167; 500, 556, 595, 777, 783 |
| with longer samples | 10 | 50 | 100; 175, 214, 216, 278, 525 |
| and with no class passed over | 9 | 51 | 99; 287, 298, 334, 379, 678 |

Of the checks of the erring node, 53 in 103 had missed it. Now 17 in 68 do, and 10 in 60 did with the first change alone, so the second shows no gain here. Six misses in a row should now come once in some thousands of seeds, where they came once in fifty.

**Test.** With the longer samples applied to `1eb7dc63`, that seed is caught after 159 results. `SpotChecksTest.samplesAreLongerOnlyWhileMostOfACheckGoesOnOtherThingsThanComparing` has the rule.

**Left.** Sampling [can't catch every fault](what-no-check-can-catch.md), and a short run gets no check. `MissedFaultsTest.nothingIsSavedOfANodeThatErrsInEveryProduct` is expected to fail, as part of `one-wrong-bit-is-saved`.

**Cost.** An order for a sample has one more number, so the protocol changed.
