# Search the JDK's bytecode, and keep a verdict on each hazard

**Problem.** The allow-list was written from the JDK's documentation. An independent review found six accepted programs
that gave two answers for reasons which no documentation mentions: a hash that mixes in a class's address, a private
table keyed by enums, a cached object that a restore copied, two system properties, and an exception of the JVM's that
the JDK quotes. A row for each would have left the next six.

## Options

Only the last was built. The case against the others is reasoning.

- *Refuse every member that can reach a hazard.* `HashMap.put` reaches an identity hash, and most formatting reaches a
  cache, so little would be left.
- *Rewrite the JDK's classes as they load.* That needs an agent in every JVM, a user's tests included, and still needs a
  list of what to rewrite.
- *Chosen: a test that derives the list.* It follows calls from every allowed member by rapid type analysis, and names
  each hazard by its method or field. It asks Idem's own code which calls are rewritten, which settings are refused and
  which objects a snapshot keeps by number. What is left needs a verdict in a table. A verdict that a rewrite takes care of
  a hazard is confirmed by a second search, from the members that are not rewritten.

On JDK 25.0.3 it finds 666 hazards, in about a second for each search. Taking away the remedy of any of the six makes the
test name its cause, and so does allowing a clock, a property, `shuffle` or `IdentityHashMap`. Those are tests too.

Methods that only pass a question on, such as `StringBuilder.append(Object)`, are not entered, so that each caller is
judged by the type of its own argument. Otherwise there would be one hazard, and one verdict that covered every caller.

## What else it found

| hazard | closed by | seen to differ? |
| --- | --- | --- |
| A zone's name depended on which locales had been asked before: `en-GB` gave "Aqtau Time" after `en`, and "Aktau Time" otherwise | those names are no longer cached where the JDK edits them | 2,369 of 158,560 texts when their order was reversed; none since |
| Threads share one `Locale.Builder` for tags that override a region | the region is replaced when the locale is made | yes: a Japanese date came out in Thai |
| The tables behind `ofLocalizedPattern` are published before they are filled | such formatters are made one at a time | yes |
| Two locales with one `toString` shared a cached formatter | ambiguous keys are not cached | by reading |
| `parallelSort` of a `Comparable[]` has no twin in `sort`, so it stayed parallel | a substitute | yes |
| A restore copied byte orders, coding actions, eras, currencies and some comparators | they are numbered, or kept by code | yes |
| The clock picks a country's currency | every announced change has happened | by reading |
| The first use of another calendar races with the second | it is made before any program runs | by reading |
| `getTypeName`, and the first use of an enum's constants, drop a stack overflow | a substitute; listing them early | by reading |
| A `PatternSyntaxException` that a program makes shows the line separator; `jdk.charset.GB18030` | a substitute; refused | by reading |

The clock also picks the offset by which a zone without a name is shown. This JDK's zones give the same one at any date
after its release, which a test confirms, so nothing was built for it.

**Wrong guesses.** The caches of locale data looked as if their keys alone decided their contents. Running the same
requests in other orders, and on eight threads, showed that two did not. The search had missed one of the two, the
builder, because it looked only at the object in a static field, and not at what that object's fields lead to. It now
does. So a verdict is still a reader's judgement, and can be wrong: the search only ensures that the question is asked.
The JDK's source was read for the doubtful hazards. The rest were judged in groups, from their names and their chains of calls.

## Settings: refuse, or pin

Properties are refused, since the JDK may have read them before Idem is loaded. Refusing `OmitStackTraceInFastThrow` was
built first. But that flag is on by default, so every IDE and test runner needed an option, and the tutorial's promise
that none is needed failed its test. The flag is now cleared through the tables that HotSpot exports for debuggers, and
read back; if that fails, the JVM is refused. Code that was compiled before then keeps its shortcut until it is compiled
again, which could matter only where an embedding application had made the JDK's own code throw often. `./idem` passes
the option, and never needs this.

**Cost.** In a cold JVM on a busy machine, reading the settings took 20 to 25 ms and fixing the JDK's statics 40 to 46 ms,
once for each process. Checking `medium` took 1.5 to 1.7 s.
