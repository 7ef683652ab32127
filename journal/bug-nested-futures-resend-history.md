# A chain of futures is sent whole with every message

**This bug is open.** No fix has been tried, for lack of time.

**Found by** an independent review.

**How it showed.** A history in which each entry holds the future of the one before took time and traffic in the square of its length.

**Cause.** A message brings every small value that its futures lead to. Only each value has a limit, and not their sum.

**A way to fix it.** Limit the sum, and let the rest be fetched.

**Test.** A case of `OpenFutureBugsTest`, which is expected to fail.
