# `status --object` exited with 1 for a name that the run does not have

**Found by** an independent review, by reading.

**How it showed.** A script could not tell a misspelt name from a cluster that was out of reach.

**Cause.** The client threw the same exception for both.

**Fix.** It throws `NoSuchObjectException`, which gives 2.

**Test.** One assertion in `StatusTest`, which fails without the fix.

**Cost.** None.
