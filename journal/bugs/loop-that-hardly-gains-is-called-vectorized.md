# A loop that hardly gained was simply called vectorized

**Found by** [a newcomer's trial](../newcomer-trial.md).

**How it showed.** `idem check --loops` said "vectorized" of a loop of which most ran in scalar stages.

**Cause.** The report had one word for every loop that was estimated to save over a fifth of its time.

**Fix.** The line now gives that estimate, as in `vectorized, to save an estimated 25% of its time`. The JSON is unchanged.

**Test.** `CheckCommandTest.loopsAreListedOnRequest`.

**Cost.** None.
