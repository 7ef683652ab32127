# A group is part of the program

**Problem.** Every model wrote two loops by hand: one that calls many objects and keeps the futures, and one that reads them in order. A stream can't replace the second,
since nothing can wait under a frame of the JDK's. Nor can anything wait under a frame of the API's, which is loaded once for all programs and is never made suspendable.

**Options,** weighed by reasoning.

- *A new kind of wait in both executors,* for all of a list of futures. It would save a few suspensions, but a sender that is held back in the middle of a group's call
  must be suspended too, and the engine would gain a second way to wait.
- *Rewrite each call into a loop,* as `SendingLoops` does for `forEach`. That is a rewrite for each method, and works only for lambdas that are written in the call.
- *Chosen: add the two classes to the program* (`ApiLibrary`). They are plain Java, and are checked, rewritten and suspended like the user's own. The executors did not change, the
  graph sees the references in a group as in any list, and a history is that of the loops written by hand.

`Replies` is a record of futures, so it is a value with no rule of its own. `reduce` folds from the left, and is not a tree, so that it gives the bits of the loop that it replaces.

**A first trial,** from Kotlin, gave a refusal at `Group.java:45`, since that was now the innermost line of program code. Failures and waits would have been at `Replies.java` too.
So every location passes over the two classes. A stack still shows them.
