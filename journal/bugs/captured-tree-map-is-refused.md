# A function that captured a `TreeMap` was refused

**Found by.** A tester of what programs compute.

**Cause.** The wiring's copy of its arguments stood a `LinkedHashMap` in for every map, which a capture declared as a tree can't hold.

**Fix.** `ValueCopy` copies a sorted map or set as a tree. That is built in order, so it still runs no comparator.

**Test.** `Datasets.CapturesTreesAsTrees`.

**Cost.** None.
