# Oasis: what its documents leave out

**Problem.** `oasis` is written from Oasis's published descriptions, and has none of its code. Those give the formats, the seeds of the items' groups, 11 calculation
rules in full and most others by name. They do not give enough to match the published results.

**Sources.** The pages under `docs/source/` of OasisLMF `5de99c0`, the prose files beside its code (the financial module's `TECHNICAL.md`, which has a few lines of
pseudocode, and the READMEs of `gulmc` and the test models), and the message of its commit that added Philox. None of its source files was opened. One search
of its pull requests showed a dozen lines of the shuffle, in a review comment. The rest was guessed, partly from a model's memory of how Oasis works, and each guess was
tried against the published results in a throwaway script before any Java was written. So those results are not an independent test of the guesses: they are where the guesses came from.
Most were settled on two small models and then held for all eight, and for PiWind's 38,710 items.

| question | answer | what else was tried |
| --- | --- | --- |
| Generators 0 and 1 | NumPy's legacy doubles; the hypercube draws offsets first, and then shuffles | |
| Philox's counter | (block, 0 for offsets or 1 for the shuffle, 0, 0), and the seed as the key | all 81 counters with words below 3 |
| The seed of a peril's numbers | as a group's, with the factor 1836311903 (remembered); the hazard uses the same numbers | |
| Normal quantiles | a grid of a million points, rounded down; interpolated below 0.025 and above 0.975 | Tails of 0.002 to 0.1. Exact tails missed 7 of PiWind's 5,460 rows, each by one item with a number within 10⁻⁶ of 1. |
| Ignoring correlation | ignores only the damage's | |
| Where floats are rounded | products are floats, their sums doubles, and each cumulative probability a float | Floats throughout got 83% of uncorrelated samples to the bit, and this all 4,439. |
| An intensity that a curve lacks | no damage, also as part of a blend | |
| A layer's attachment and limit | leave the running deductible, over-limit and under-limit alone | Counting the limit as over-limit missed in `insurance_account`; changing only the under-limit missed in one other suite. |
| Rules above 100 | the rule 100 lower on the sum of the layers, times `share1` | without the share |
| Rules 40 and 41 | a deductible and then a limit | the other order missed 39 rows |
| A step's extras | (payout + extra expense) × (1 + debris removal) | debris removal on the payout alone missed 24 rows |
| An output for a layer that its item lacks | no loss | a copy of layer 1 |
| An event that can cost a summary nothing | has no rows | |

**Not settled, and so refused:** rules 32 and 38; which numbers each building of a packed coverage draws; a blend with no weight in a cell; a node with terms for only some of its layers.

**Not settled, and run on the documents' word alone:** the rules that [the manual](../docs/oasis.md#terms-and-reinsurance) lists as such; whether a loss of exactly a franchise is paid (it is);
a step that would pay on a loss of 0 (it doesn't); ground-up allocation rule 0; insured allocation rule 1; a threshold above 0; bins whose mean is off centre; curves without return periods;
sets of several summaries; that all items share one draw of the hazard if `correlations` is empty or absent (remembered); the binary `fm_` and `summaryxref` tables, of which the published cases have none. For `fm_policytc.bin` the documents list the fields in another order than Oasis's CSV files have them, and the CSV's is taken.

These guesses were later [compared with Oasis's source](bugs/oasis-rules-are-guessed.md), and several were wrong.

**Totals are doubles.** Oasis adds in floats: PiWind's large portfolio has limits of exactly 31,500,000, and Oasis reports from 31,493,324 to 31,506,306 for them. Copying that would
need its order of addition, to give worse answers. So the comparison allows such a portfolio 2.2 × 10⁻⁴.
