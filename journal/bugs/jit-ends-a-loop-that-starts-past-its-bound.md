# A loop that counted down from -9 divided by zero

**Found by** [the generator](../looking-for-faults-of-c2.md), in one method of some 30,000. We found no report of it upstream.

**How it showed.** `for (int i = start; i <= 1; i--) { sum += 1000 / i; if (++turns > 3) break; }` threw `ArithmeticException` for every negative start once it was hot, in plain Java too.
With `if (i == 0) return 7777;` in place of the division it returned 7777, and nothing was thrown.

**Cause,** inferred from the flags that cure it and from a few lines of C2's source. The loop's own test can't count it, so C2 peels part of a turn to make `i != 0` its last test. That may be read as `i > 0` only if the counter starts above zero.
C2 omits that check if an earlier test has compared the same two values, even if that proved the opposite.

**Fix.** `PartialPeelLoop` is off in every JVM that runs programs.

A rewrite was tried first (3fcffa40). It gave loops' equality tests and divisors an opaque zero of their own, and cured the first cases. But the test for zero may be in a helper, or in `Math.floorMod`, and about one in 150 generated loops of this kind stayed wrong.
With the flag none of 7,500 was, of which 6,000 were not rewritten at all. Those include `do` loops, which need no peeling, and which we had expected to fail in the same way.

**Test.** `MiscompiledIntegersTest.aCounterThatStartsPastItsBoundRunsOn`.

**Cost.** None that we could see on thirteen small loops in compiled methods, the sampling among them (1.19 ns with and without). `bench/run small --set samples=4000 --nodes 1 --heap 2g --cores 2 --seed 1` took 20.2 to 21.7 core-seconds,
against 20.2 to 22.5 before, in three runs each. A loop that is compiled while it runs, in a method that is called only once, is slower: 0.46 ns an element against 0.29 for a sum of ints, and 1.14 against 1.03 for a hash.
Those are the best of five JVMs.
