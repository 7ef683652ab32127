# An independent review of the check

**Problem.** The corpus was written with the check, so it holds only the mistakes that were foreseen. The review read
the check, the rewrites and the snapshots, and wrote 213 small programs against them. Each was checked and run on the
reference in one JVM. Each accepted one was run again in a second JVM with another JIT tier, locale, time zone, charset,
line separator and identity hashes: on the reference, and in the engine from the first JVM's submission, restored from
a snapshot at every wait. Results and receipts were compared, and ordinary programs were also run as plain Java.

## Found and closed

Each was seen to happen, unless it is marked as found by reading.

| what went wrong | how it was closed |
| --- | --- |
| **Static state could be changed**, in 14 of the first 31 attempts: through a cast to an unrelated interface, a container returned to the JDK, a collection's inherited `clear`, a shallow clone, an exception's cause, a set's comparator, a `TemporalAdjuster`, a collector's identity or supplied map, an unchecked cast | the flow follows each of those routes, and constants are compared with their generic types once they exist |
| A static `ZoneId` or formatter **broke the engine in another JVM**: constants were numbered through the JDK's caches | numbering stops at `java.time`, `java.text` and backtraces; zones travel by name |
| A formatter that had parsed a zone's name could not be checkpointed | soft references are restored as cleared |
| **A hot `Math.addExact` threw "/ by zero"**, and a cold one "integer overflow" | one message for both, which also covers the JDK's own uses; own versions of `addExact` would not have |
| A failed parse of a date listed its fields in hash order | the list is cut off |
| `%1$n`, `PatternSyntaxException` and `"" + byteArrayOutputStream` used host settings | rewritten |
| Lambdas and exceptions in `java.time` showed their addresses | only a class with its own `hashCode` counts as a value |
| A reference was `Serializable` in the reference executor only | it is in both |
| A constant map's views, and `Function.identity()`, lost their identity in a restore | they are numbered as constants |
| `List.of() == List.of(1, 2, 3)` was true | both sides must be empty |
| A `StringBuilder` was garbled by a JVM without compact strings | the restore stops with an error |
| A default method that the JDK calls on a reference was deleted, and its waits were not seen | references count as receivers |
| A wait 5,000 calls deep finished in the engine and overflowed the reference's stack | `./idem` asks for 8 MiB stacks |
| By reading: Java 5 and 7 libraries passed the check and failed at submission; `modCount` of a constant could be written | old classes are upgraded; inherited fields are followed |

## Needless refusals removed

Any method with an annotated parameter was refused as corrupt. So was all of Commons Math that can throw, for its
translated messages. Reading a static table through a stream or `forEach` forbade writing to any array or list of the
same type. Also allowed now: static number formats, `PrintWriter` and `BufferedWriter`, `MessageFormat`, `%t` beside a
`long`, `TemporalQuery` lambdas, and constants as a child's argument.

## What held

Forged senders, NaNs in requests, polluted arguments, hash keys of 26 kinds across a restore, and live matchers,
scanners, readers and streams all gave equal receipts. Waits beneath `forEach`, `mapMulti` and gatherers were refused.
No hole was found in the graph rules.

## Left

- Still refused, though deterministic: a write to `grid[i][j]` once a constant `double[]` has been put in a container;
  `setValue` once a constant map's entries have been sorted; a program's own iterator used by an initializer; a record
  that serves requests and changes an array that began as a constant; `MessageDigest`, `ConcurrentHashMap`, adders,
  primality tests, a program's own `RandomGenerator`; Guava's collections; Commons Math's `Well` generators and
  `DescriptiveStatistics`, which name the clock and reflection.
- `%tA` of a `DayOfWeek` throws, and `new AssertionError(throwable)` keeps no cause, in every run alike.
- The rule on static state rests on a table of what the JDK does. A second round of 26 attempts found three more routes,
  and a third of 40 found two (a key shown to a comparator, and a program's own `TemporalAdjuster`). [A fourth](#a-fourth-round-on-static-state) found more.
  All are closed, but a fifth might well find another.
- Hand-assembled bytecode was reviewed by reading only. That reserved the name of the lambdas' factory method.

## A fourth round on static state

A later reader wrote 155 programs, nearly all of which try to change a constant. In most of those that got through, the change
is made inside the JDK, where no call of the program's shows it. Only the first row is likely to be written by mistake.

| what was accepted | how it was closed |
| --- | --- |
| `forEach(STATISTICS)`: summary statistics and streams' builders are consumers, and consumers were taken to be lambdas | no constant may lead to one (`Consumables`) |
| A static stream, iterator or spliterator that a lambda returned, and the JDK then drained | the same |
| A key or a list that the JDK passed on to another method, which the program's subclass overrides | such methods receive whatever was looked up or read |
| A static array that a list returned from `toArray`, and `sort` then sorted; a static entry that a map listed, and `replaceAll` then set | both count as changes |
| By reading: a `Random` held as `Serializable`, and cast to `RandomGenerator`; a static `DateTimeException`, taken for a value because of its package | both are followed |
| Not static state: a formatter quotes what a query throws, so a bad cast there showed the address of the class loader | the quotation is reworded like any exception |

The first two are judged on the constants themselves, once they exist, since a declared type can hide them. The price is that
static statistics are refused even if they are only read.

## An independent review of the whole promise

Another reader wrote 168 programs, each run on the reference, on three nodes, in the simulator with a restore at every poll,
and in two unlike JVMs. Eight were refused. Of the other 160, 30 had two outcomes. The corpus has them, several to a
program, in `EqualTwins` and `LooseEnds`.

Most share one wrong guess: that a box or a string has no identity once the program's `==` is rewritten. The JDK's own `==`
is not rewritten, and `JdkHazardsTest` does not look for it. Only the first row is everyday code.

| what differed | how it was closed |
| --- | --- |
| **A loop over a tree's `headSet` or `subMap` ran past its end after a restore**, if the keys were boxes or a constant's strings: the iterator knows its last key by identity | an image also named the entry at which it stops; `RangeIterator` has since replaced that |
| A priority queue's iterator removed another of two equal boxes, or none | `StableQueue` searches by value |
| `Objects.compare`, `Arrays.compare` and `mismatch` skip the comparator for one object; `AtomicReference` retries unless it finds the same one; a zoned time prints a zone that is not its very offset | `ByValue` |
| `Collectors.toList()`, `Predicate.isEqual(null)` and a cached `DecimalStyle` were no longer equal to themselves after a restore | the first two are numbered as constants, and the last is a value |
| `DateTimeFormatter.ISO_DATE` had the host's locale, if the process had logged anything before it loaded a program | `JdkStatics` sets it |
| A restore turned `no_NO_NY_#Latn` into `nn_NO`, and could not hold a writer of UTF-16 | locales go by all their parts; weak references are restored as cleared |
| `nextSender` named its own object, which the engine served and the reference did not | both serve it |
| A child's constructor returned another type: an exception on the reference, the end of the run in the engine | the child halts in both |
| Half of a surrogate pair in a name or a failure became `?` only on a cluster | such a name is refused, and a failure has `?` everywhere |

Keeping every box's identity in an image was the other way to mend the first row. By reasoning only: it costs a lookup for
each box, and would still miss the keys of a constant tree, which no image holds.

Two were left, until [the next review](#a-second-independent-review). A tree into which a broken comparator has let the same box or string twice ends a range at the first that is
the same object, which depends on the cache of boxes; only a tree of Idem's own would close that. And a method that waits
2,500 times passes the check and runs on the reference, but is too large to suspend, so a cluster refuses it with that reason.
Nothing differed in stack traces, identity hashes, NaNs, polluted arguments, large futures or merges.

## A second independent review

A third reader wrote 140 programs, and ran them in the same four ways. They aimed at tasks, runs of flat requests, the
sorting merge, large futures, and what a search of the JDK's bytecode for `==` and shared lambdas turned up. Seven were
refused. Of the other 133, 15 had two outcomes. None of those needs a run, a merge or a large future, and the one task among
them fails as a request does. The corpus has them in `EqualTwins` and `UndeclaredExceptions`, and `SizeLimitsTest` has the long ones.

| what differed | how it was closed |
| --- | --- |
| A tree that holds a box or a reference twice ended a range at another key | `StableTreeMap` and `StableTreeSet` hand out ranges that find their end by value. Images no longer know of fences |
| With a comparator such as `a <= b ? -1 : 1`, a queue's removals depended on the cache of boxes | `StableQueue` follows the element that fills a gap by its place |
| A checked exception that nothing declares, from a default method or an argument, was wrapped only on the reference, whose references were `Proxy`s | they are generated classes (`Forwarder`) |
| One from `getMessage` left the reference hanging, and failed a cluster's run | whatever `getMessage` or `getStackTrace` throws is dropped, unless it is the machine's failure |
| `Base64.getEncoder()` and `Gatherer.of(f)` were no longer equal to themselves after a restore | both are numbered. A verdict had said that a program must name the class of what it is given, and the search did not look into enums' fields |
| A method or class that waits too often, and an interface of 2,000 requests, passed the check but could not be submitted | the check makes the code suspendable itself, and limits interfaces |

`JdkHazardsTest` now lists the JDK's `==` on values. It finds the queue's `removeAt`, which the first review's cure had missed.

These other ways were weighed by reasoning only. A whole tree of Idem's own would be several times the code of the views. The
check could have estimated a suspendable method's size, but a safe estimate needs the same call graph and liveness, or
refuses methods that fit. Declaring `throws Throwable` on a program's interfaces would have kept `Proxy`, but not for methods
that they inherit from the JDK.
