# Judging one long loop used up the check's time

**Found by** a tester of the loop compiler.

**How it showed.** A loop called 2,000 generated statements like `y[cell + 3] += h * (y[cell + 22] - y[cell + 44])`. `idem run` ended after 60 s, and said to look for an endless loop.

**Cause.** The tracer counted instructions, but much of its work grows with their square: each load is compared with each earlier store, each branch copies the fields of every temporary, and each stop joins its whole path.
The plan was also made anew for each vector stage that did not pay.

**Fix.** All of those spend from a `Budget`, and a loop that exhausts it stays scalar. It counts steps and not time, since a leader must come to the client's classes.
A loop may take a quarter of what earlier ones have left of the program's budget, and never less than a tenth of the first one's share. The benchmarks' loops each need less than that tenth.
`Lanes.forEach` has thirty times the first share, since running out refuses the program.

**Test.** `FoundLoopsTest.judgingLongLoopsTakesBoundedWork` has twenty loops of each of four kinds, and then a short one that must still be vectorized.
On busy cores and without the fix, one kind ran out of 3 GB of heap, one did not end in 150 s, and the others took 52 and 85 s.

**Cost.** A very long loop that was vectorized may now stay scalar. Each loop may still take about a tenth of a second, so many hundreds of such long ones would need a raised `idem.check.seconds`.
