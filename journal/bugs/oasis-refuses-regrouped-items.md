# `oasis` took a negative `from_agg_id` for a broken table

**Found by.** An independent review.

**How it showed.** Two items with a shared deductible, and then one each, were refused: `from_agg_id -1 is not a to_agg_id of level 1`.

**Cause.** Each node passed on only its total, so there was no item's share of the loss so far for a higher level to name.

**Fix.** Each node now [shares its result back](../oasis-as-tasks.md) among its items, and `-n` names item `n`.

**Test.** `FinancialModuleTest.itemsCanBeGroupedAnewAboveTheirNode`.

**Cost.** None for a programme that is a tree.
