# The check of static state skipped the constructors that Idem calls

**Found by.** A tester of what programs compute.

**How it showed.** A row's constructor refused repeated ids with a static set. The check accepted it, each task had its own set, and 500 repeated claims were summed.

**Cause.** `read` and `Json` construct records by reflection. `Reachability` kept those constructors, but `CallGraph` had no edge to them, so they never counted as running.

**Fix.** Each such constructor counts as called from the two calls that construct. So one that only an initializer's `Json.parse` reaches may still count. Idem's other calls into a program were gone through:
the entry's constructor, children's constructors, tasks, and the keys' and comparators' methods were roots already, and accessors are [called from plain bytecode](records-are-written-without-their-accessors.md).

A first version gave their parameters whatever the JDK may hold, as other callbacks get. That refused a constructor that adds to its own new list, which `ReuseKeysTest` has.

**Test.** `RemembersRowsInAConstructor`, `CountsInTheConstructorOfANestedRecord`, `ChangesAConstantThatAConstructorGave` and `ParsesInAnInitializer`, in `DatasetChanges`.

**Cost.** Any record whose class literal appears counts as constructed, in a program that reads records at all.
