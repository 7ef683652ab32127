# In corners of the JDK, accepted code gave another answer than plain Java

**Found by** an independent review, as leads, and by a tester of the engine and the check.

**How it showed.** The reference and every cluster agreed with each other, but not with Java, and no document said so.

**Cause and fix.** Each was a slip in one substitute.

| what a program saw | fix |
| --- | --- |
| `%tB` of a `Month` threw. A message printed an `AtomicInteger` or the program's `Number` by `toString`, and threw for `{0,number}` and `{0,list}`. `%2$s` of a null array threw. | `Formats` has stand-ins for times and lists, and passes numbers to a message as they are. |
| A stream of a whole tree's descending keys bound early, and so missed later keys or threw. | `TreeKeys` uses the JDK's spliterator wherever that has no fence to find. |
| `merge` and `compute` on a range threw other exceptions. `keySet().remove` called a subclass's `containsKey`. | They go to the JDK's own. |
| `reversed().equals(map)` threw for a map in access order. | `ReversedMap` asks its map. |
| `synchronized (null)` did not throw. | The rewrite keeps the test for null. |
| `new AssertionError(thrown)` had no cause, and an exception that is reworded lost its suppressed ones. | Both are kept. |
| The program's own `ArrayIndexOutOfBoundsException`, or any exception worded like the JVM's, lost its text and its identity. | A program makes `OwnExceptions`, which are never reworded. |
| A `PatternSyntaxException` gave Idem's class as its own. | It gives the JDK's. |
| `record Usd$Cents` printed as `Cents`. A `ByteOrder` and a `HexFormat` printed as `@1`. | The name comes from the class file, and those two describe themselves. |
| The exception of a bad format named a stand-in's class, as in `d != ...Formats$Shown`. | `Formats` finds the argument, and names its class. |
| The spliterator of a tree's range did not call itself sorted. | `TreeKeys` gives the JDK's characteristics and comparator. |
| `forEach` and `replaceAll` of a `LinkedHashMap.reversed()` missed a change at the last entry. | `ReversedMap` walks as the JDK's view does. |

**Left as they are,** and now in [the list of what the rewrites change](../../docs/determinism.md):

- `Set.of(1).contains(null)` is false, where the JDK's throws. The contract of a set allows both.
- A formatter, a matcher and a buffer print as `@1`. The text of some of their parts holds an address.
- `sorted().distinct()` drops every repeat, as its contract says, where the JDK drops only neighbours.
- A change to a `HashSet` or `HashMap` during its stream shows as it does in a `LinkedHashSet` or `LinkedHashMap`, so one at the last element does not throw.
  Java promises nothing for such a change.

Two more differences can't be removed, since plain Java has no one answer to match. `nextGaussian` and `nextExponential` call `Math.exp`, whose bits vary with the processor and the compiler, and
the JVM's own exceptions lose their messages once they are hot. The same holds for a text with an address. In none of these cases does a cluster differ from the reference, which is what Idem promises.

Java's specification allows each of the four above. The tester's script counts the first three as differences, so it still exits with 1.

A generated comparison changed 51 kinds of collection and view in 7 ways during 11 kinds of loop, priority queues included. All 14,448 cases now give plain Java's answer.

**Test.** `AsInPlainJavaTest` compares each fixed case with plain Java, on the reference and across restores.

**Cost.** None measured. A program that met one of these gets another answer than before.
