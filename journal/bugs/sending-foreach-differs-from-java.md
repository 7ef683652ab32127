# A `forEach` that sends could give another answer than Java

**Found by** a tester of the fixes to flow control.

**How it showed.** Seven programs saved other bytes than plain Java gives, with no fault. One wrapped a list with a `forEach` of its own, two had a `stream()` of their own,
and the rest changed the collection during the loop.

**Cause.** It came with [the first form of another fix](stream-ignores-credit.md), which took the iterator of any collection or stream of the JDK's for its `forEach`.

**Fix.** `Walks` gives an iterator only for classes whose `forEach` it matches step for step, also under changes, and looks through a wrapper to what it wraps.
A stream becomes a loop only if it begins with a range, an array or a function.

**Test.** `AsInPlainJavaTest.soDoesAForEachThatMaySend`.

**Cost.** A collection's stream, a deque, a priority queue, a sublist, and a tree's entries and values are not held back, and so fall under the open `callback-ignores-credit`. `OpenMemoryBugsTest` sends as many from those as before, in a case that is expected to fail.
