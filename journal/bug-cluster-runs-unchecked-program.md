# The nodes run a program that nobody checked

**This bug is open.** No fix has been tried, for lack of time.

**Found by** an independent review.

**How it showed.** A client that skipped the check had a nondeterministic program run, and its results saved.

**Cause.** Only the client checks. The leader records any plan from a holder of the key, and hosts load its classes.

**A way to fix it.** Have a node check the jar, and compare what that gives with the plan, before the run is placed.

**Test.** A case of `UncheckedProgramTest`, which is expected to fail.
