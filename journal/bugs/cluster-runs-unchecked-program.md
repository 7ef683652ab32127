# The nodes ran a program that nobody checked

**Found by** an independent review.

**How it showed.** A client with another allow-list had a program run that reads the clock, and its results saved.

**Cause.** Only the client checked. The leader recorded any plan from a holder of the key, and hosts loaded its classes.

**Fix.** The client also stores the class files that its check read, as the last of the run's packs. Before the leader records a run, it checks
and rewrites those itself, off its control thread, and requires every class of the plan, stubs included, to be what comes out (`Vetting`, `SecondCheck`).
That runs none of the program. Checking on every host would have cost a thousand checks on a thousand nodes, and refused nothing at submission.

The graph can't be wired again without the input. So the plan lists what each object may publish, and the leader applies the rule on shared results to that.
A host fails the run if an object publishes anything else, has a bad interface, or serves several senders in arrival order (`GraphRules`).
A sender that the plan leaves out never raced: such an object serves only the one that is listed. A run that claims to be of another build is failed unchecked,
and now no node is told to load it.

This needs the check to give the same bytes in every JVM. It did for all 367 accepted programs of the examples, the corpus and the tests, in two JVMs with other identity
hashes and locales.

The objects' first states are still taken as they come, as the input is. And whoever has the key can join as a node. So this guards against a client that is broken or altered, and is no sandbox.

**Test.** `UncheckedProgramTest`, which failed before, `ForgedProgramsTest` and `CheckProcessTest`. The review's script exits with 0.

**Cost.** A submission waits for one more check of the code, on one core of the leader, whatever the size of the cluster. A leader remembers the plans that have passed.
On a busy machine the check took 1 to 2.5 s of CPU for the main job, and up to 15 s with EJML or fastutil in a tight heap. It passed in 48 MiB for the first,
and needed between 110 and 160 MiB for EJML. So it [has a process of its own](second-check-fells-leader-after-leader.md). Large clusters were not timed. One more blob is stored, and a plan has one more field.
