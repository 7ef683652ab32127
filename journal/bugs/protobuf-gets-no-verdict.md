# The check gave no verdict on a program that used protobuf

**Found by** an independent review, and [reproduced](../unexplained-events.md) later.

**How it showed.** A program that built one `Timestamp` with protobuf-java 4.36.2 ran into the check's limit of 60 s, and of 330 s too. The message suggested an endless loop.

**Cause.** The search for changes of static state spreads an abstract object to every place that it can reach. Each carried the name of the constant that led to it, so all the work was repeated for each of the library's constants.
Each cast of each such object also went through all the classes that initializers instantiate.

**Fix.** Objects that differ only in that name count as one (`Shared`). No decision reads the name, so by reasoning the same instructions are refused as before. `SharedTypes` keeps its answers on casts.
That alone was tried first, since the thread dumps pointed there, and gave no verdict in 35 s. With both, the program is refused after 16 s on a busy machine, since protobuf does change its static state.

**Test.** `ManyConstantsTest`, with the protobuf that Ratis brings. Without the fix it runs into the limit.

**Cost.** Where one line may change several constants of one type, the refusal names only the first.
