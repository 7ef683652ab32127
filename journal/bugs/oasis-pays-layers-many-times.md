# `oasis` overpaid policies with layers below the top level

**Found by.** An independent review.

**How it showed.** Raising the deductible of one of two policies raised the insured loss from 700,000 to 1,000,000. It is 650,000.

**Cause.** `Terms` adds a node's layers up before it passes them on, and Oasis keeps each policy's loss apart.

**Fix.** `Programme` refuses a `layer_id` other than 1 below the top level, and a node or an item that feeds two nodes, which
would be paid twice in the same way.

**Test.** `MeanLossesTest.layersBelowTheTopAreKeptApart`, now that they are computed. PiWind still matches.

**Cost.** Such portfolios are refused, and not computed.
