# Suspendable frames

A blocked or pre-empted object must be plain data, or it can't be checkpointed in the middle of a method. The main job
passes a `get()` and a send a billion times each and almost never suspends, so the path that does not suspend is what
has to be cheap.

## What was built
`Suspendable` gives each method that can wait or loop two copies. The normal one has a test after each call that may
suspend and no dispatch at its entry. Its saving code is a few loads and one call, at the end. The resume copy is
static, loads one frame and jumps to its site. Frames resume innermost first and hand their results outward, so a
recursion 300,000 deep, suspended at every call, takes linear time (it is one of the tests).

## Measured
A throwaway harness ran plain and transformed classes in turn in one JVM (JDK 25, SerialGC) and kept the best round of
8 s. The machine was shared and busy, so these are ranges over two to five JVMs, in nanoseconds. "Pre-empted" suspends
every 4,096 polls, so that the loop lives in its resume copy.

| per | plain | transformed | pre-empted |
| --- | --- | --- | --- |
| turn of a loop that calls an interface (a stand-in for a send) | 0.6 | 1.5 to 2.0 | 1.5 to 1.9 |
| turn of a loop with a `long` counter | 0.9 | 1.4 to 1.5 | 1.4 to 1.6 |
| call of a recursive Fibonacci | 0.9 | 2.2 | 2.3 |
| assessment of 4 samples, with its caller's poll | 13 to 21 | 16 to 25 | 18 to 27 |
| assessment of 10,000 samples | 13,400 to 21,900 | 13,300 to 23,000 | 13,400 to 22,700 |
| vectorised loop of 4,096 ints, inside two polled loops | 138 to 180 | 261 to 326 | 211 to 230 |
| suspension and resumption of one frame | | 45 | |
| the same, in a method that the JDK may also call | | 1,200 to 1,400 | |

The short assessment cost 2.3 to 7.4 ns more within one JVM, least when the machine was quietest. The inner loop stays
vectorised in the resume copy, although the loops around it are irreducible there. Why it is slower than plain in both
copies was not found. Transforming `catloss` (20 classes, 45 kB, growing to 76 kB) takes 180 to 210 ms in a JVM that has
only run the check.

## Which loops poll
A poll in that vectorised loop took it from 150 ns to 5,500 ns or more. So counted innermost loops of arithmetic get none.

The first rule allowed only `i < n; i++` and its mirror, since `i <= n` never ends when `n` is the largest int. That
left `for (i = 0; i <= last; i++)`, which is common, 33 times slower than plain (4,881 against 147 ns). Now such a loop
passes its bound through a test that polls only when the counter could wrap, and it runs in 135 ns against 112. The
price is that a loop whose counter does wrap can be cancelled but not pre-empted. Since then, [every counted loop polls in a few of its turns](bugs/counted-loops-are-never-paused.md) instead.

Fuel counts polls, not time. A loop around a long counted loop therefore asks the yield test seldom.

## Knowing whether the JDK is on the stack
Only the chosen option was built; the other two were rejected by reasoning.

- *A counter raised around every JDK call* taxes each `map.get`, needs a handler to lower it again, and needs a test at
  run time wherever a call such as `Comparator.compare` may reach either the program or the JDK.
- *A second signature for direct calls* is exact by construction, but has the same trouble with those calls.
- *Looking at the stack* just before suspending costs nothing on the fast path, and exceptions can't confuse it. It
  takes over a microsecond, so it is done only in methods that the call graph reaches from a constructor, a static
  initializer or an override of a library method.

## Limits
- A method that would pass 64 KiB runs pinned, or is refused if it may wait. One that passes 8,000 bytes is compiled
  only with `-XX:-DontCompileHugeMethods`.
- An endless loop inside the JDK, whose callbacks have no loops, never polls.
- An exception thrown from resumed code has the right file and line, but its trace lacks the frames not yet resumed.
- A suspendable method's `synchronized` blocks take no lock. Objects share nothing mutable, so none can tell.
