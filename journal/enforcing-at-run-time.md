# Enforcing waits, references and the machine's failures while a program runs

**Problem.** An independent review got four programs past the check that then gave two answers. One waited in an `Input`
that `Csv` called back, which the call graph did not know: the reference blocked its thread, and the engine broke down.
One passed a reference through a static field. Two had `Pattern` turn a stack overflow into an exception, which reached a
handler inside another exception, or reached a caller as a failed request. And a recursion 30,000 deep finished only on
the reference. Of 29 programs written to attack the same causes, 20 went wrong before this change, though five of those
were faulty themselves: they used members that are refused, or sent what is not a value.

## Waits

The engine looked at the stack only when a wait had to block, so the failure depended on timing. Now every wait under a
frame that can't be suspended throws, in both executors. One design was built; the others were rejected by reasoning.

| option | why not |
| --- | --- |
| Look at the stack at every wait | It takes about 5 µs, and `firehose` waits 20 million times. |
| Count barriers, in a `finally` of every constructor and callback | A lambda does not know whether the JDK or the program called it, and only the first is a barrier. |
| Have each call site announce its receiver to the callee | It needs no look at all, but rewrites every call of a JDK interface, and a stale announcement lets a wait through. |
| **Raise a flag on entering a constructor or callback that may wait, and look only if it is up** | Chosen. |

`WaitGuards` finds those methods by names and descriptors alone, so it can only name too many. Of the examples, only
`tangle` gets any guard. The price is paid by a program that itself calls a waiting `LongSupplier` in a loop: a million
waits for a filled future took 0.7 s on a node before, and take 6.5 s now.

With the rule enforced, the check can afford to be wrong the other way. It now takes a call that may be a request for
one. That admits records that send requests from a stream, and gives the corpus a way to hide a wait on purpose.

The engine had made the same assumption as the check, that the API never calls back, when it decided where pre-empting
needs a look at the stack. It now exempts only `Program` and `Selective`.

## References

Each reference knows its holder. The reference executor compares that with the running object, and the engine asks whether
this thread is running the outbox's owner. A mismatch ends the run rather than throwing, since it shows that two objects
share memory, and on another placement the call would not have been made at all. Now that each object has its own statics,
no accepted program is known to get that far, so `ForeignReferenceTest` tampers with one after its check.

## The machine's failures

The JVM makes a `StackOverflowError` without running a constructor, so there is no place to note that one has happened.
An agent could instrument the JDK's handlers, but needs an option in every JVM. Instead `MachineFailures` searches the causes
and suppressed exceptions of whatever reaches a handler or ends a request. That leaves the handlers in the JDK that drop an
error, and `JdkHazardsTest` finds those in its bytecode.

## The depth

The launcher gave the reference 8 MiB of stack, while a local cluster's nodes had the JVM's default. Now all have 64 MiB.
A virtual thread has its carrier's stack, so the reference makes its own carriers, through the JDK's internals.

We guessed that 30,000 calls with 100 words of variables would fill less than half of that. On a node they fit at 50,000 and
overflow at 60,000, so the promise is for 50 words and the test uses 100. A larger stack also means that an endless recursion
is pre-empted before it overflows, and would move to the heap piece by piece. So suspended frames have the same limit.

## What it costs `catloss`

The machine was shared and busy. In one JVM, with both builds taking turns at `small` in the simulator, the best of 24 runs
took 109.0 ns a request before and 109.1 after (the mean of eight JVMs, with an error of about 0.7).

On a node, 22 simultaneous pairs of `medium` took 1.7% more core-seconds, with an error of 0.6. A third of a second of that, or
0.45%, was the check making a proxy by reflection for each edge. It now allocates them directly, and costs what it did
before (3.0 core-seconds). A turn also notes its thread's id instead of the thread, on the reasoning that storing a reference
gives the collector work. After both changes, 12 more pairs differed by 1.1%, with an error of 1.1, which settles nothing.

On a machine of its own, with 8 nodes on 32 cores, three alternating runs of each gave these seconds and core-seconds.
`d88b08c` has these rules and each object's own statics, but is older than the second attack's fixes.

| | `bc2a405` | `d88b08c` |
| --- | --- | --- |
| `flood` | 37.8 and 812, 30.4 and 728, 27.8 and 680 | 31.9 and 749, 29.6 and 717, 29.9 and 740 |
| `evening`, 2,000 samples | 34.5 and 994, 32.5 and 960, 30.1 and 877 | 32.7 and 956, 30.7 and 904, 29.3 and 864 |

The medians of `flood` differ by under 2%, and `evening` is no slower. But the host grew quieter as the runs went on, and in the
quietest pair `flood` took 8% longer, so a cost of that size is not ruled out.
