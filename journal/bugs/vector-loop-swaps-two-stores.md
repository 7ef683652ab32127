# A hot loop did two stores into one array in the wrong order

**Found by** a tester of the loop compiler, who predicted it from reading.

**How it showed.** In `for (...) { s[m] = Math.exp(-h * m); s[last] = 0; }`, the kernel did the second store first, so `s[last]` ended as the exponential. A cluster saved a wrong total, with exit code 0.

**Cause.** A loop is traced several times into one graph, in which equal nodes are one node, and stores take effect in the order of their nodes.
A store whose operands were all invariant was the node that the first trace had made, and so came before every store of the last trace that varied.

**Fix.** Each store is a new node (`Graph.append`).

We then read the tracer, the canonicalizer, the plan and both writers of code for anything else whose meaning depends on its place. What follows is reasoning.

| node | why an earlier number does no harm |
| --- | --- |
| a load | It reads the array as the iteration found it, since all stores come last. Earlier stores of that iteration reach it through explicit selections, which are made in the order of tracing. |
| a stop | It needs only its operand, and every stage has all its stops before any store. |
| a phi or an inner loop | These were always new, and so is all that depends on them. |
| a field | Its changes are values of the tracer's state, and are written back once. |
| a canonical copy of a store | Copies are made in order, and each has a serial number that keeps it from being shared. |

**Test.** Three loops in `hard-loops.txt`, and `VectorizedLoopsTest.soDoThoseWhoseStoresOverlap`, which draws from `stores.txt`. Both tests failed without the fix. The older grammar had no store that was wholly invariant.

**Cost.** None.
