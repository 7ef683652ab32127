# Several of the rules that `oasis` had guessed were wrong

**Found by.** A review of the journal named [the guesses](../oasis-beyond-its-documents.md). A tester of the data formats suspected several by reading Oasis's source.

**How it showed.** OasisLMF `5de99c0` was run beside `oasis`, outside this repository, with a stand-in for its library of file access. None of its code was copied.

| random input | differed before | differ now |
| --- | --- | --- |
| 9,600 accounts with six trials each: up to four levels and three layers, every accepted rule, steps, regrouped items, both allocation rules and a step of reinsurance; half of the losses are round, so as to meet boundaries | 2,708 | 22 |
| 79 models in binary form, from the footprint to all nine reports: every generator and peril rule, thresholds, off-centre bins, empty correlations, several summaries | 66 | 15 |

Oasis divided by zero on an 80th model. The 15 models are among [the cases that the manual lists](../../docs/oasis.md#where-oasis-gives-other-results).
Of the 22 accounts, 15 agree once one slip in Oasis is corrected: it takes a factor of -0.0 for "no change", so a balance that falls to zero stays with the node's items.
The other 7 all have a minimum or maximum deductible above several items. One was traced by hand, and Oasis's items there add up to a quarter of what its own top node pays. That the other six are alike is only reasoning.
Oasis itself pays more than a limit allows in some of these, so they were not imitated. They can't be refused beforehand, since they depend on the losses.

**Cause and fix.**

| guess | Oasis, and now `oasis` |
| --- | --- |
| A `deductible3` of 0 is no maximum. | It is a maximum of 0 in rules 7, 10 and 13. Rule 36 has a maximum only if that exceeds `deductible1`. |
| When limits stop a refund, the running deductible falls by the refund, which goes to the items by their room. | It falls to the maximum, and the items share by what was deducted from them. |
| Under a minimum, what a limit cut off absorbs the level's own deductible too. | That comes off the loss first. |
| Rules 15 and 33 leave room for a refund up to their limit. | Rule 15 leaves room until its limit would bind, and rule 33 none of a deductible of 100%. |
| Steps that overlap add up. | A step of rule 28 or 37 replaces those before it. Rule 28 with no payout adds an extra expense to them. |
| Under `gul_alloc_rule` 0, each peril exposes the whole value. | The perils share it. |
| Rule 3 for perils caps a loss at the value. | It does not. |
| Every leading bin with a mean of 0 is no loss. A bin is uniform within 5 × 10⁻⁷. | Only the first bin is no loss, and the bound is 5 × 10⁻⁶. |
| A curve is interpolated down to 0, and each tail mean stands alone. | A point beyond the least loss is 0, and a tail mean takes in earlier points between the same ranks. Mean losses keep their own definition. |
| A summary or sample that loses nothing has rows of zeros. | It has none, except for the means of events that occur. |
| CSV comes before Parquet. | For the `fm_` and summary tables, Parquet comes first. |

Where the tables alone show that Oasis would pay something else than they say, they are now refused by name, in `Profiles` and `ShapeCheck`. Oasis leaves out rule 21's deductible, knows only 19 rules above 100,
and in some shapes of programme adds up copies of a layer or writes no output for one.

**No bug.** The order of the fields in the binary tables, the hazard's draw when `correlations` is empty, and the six places of `PeriodWeight` are Oasis's own. So are all defaults but that of `gul_alloc_rule`, which is 0 in Oasis.
That was tried: all four of PiWind's published cases then missed, with losses of up to twice the insured value, since they were made with rule 1. The released manual also gives 1, so it stays, and the manual names the difference.

**Test.** `FinancialModuleTest`, `SamplingTest` and `ReportsTest` have a case for each row but the bound of a uniform bin.
Two earlier expectations changed: rule 21 is refused, and a refund of which the items got 850 and 500 now gives them 916.07 and 433.93, although the first has a limit of 850. A tester confirmed both by running Oasis.

**Cost.** The results of such inputs change, so a run of 0.2.0 on them is verified only by 0.2.0. Rule 21 was accepted before, and must now be written as rule 13.
