# A constant that holds a caught exception failed every run on a cluster

**Found by.** An independent review.

**How it showed.** Nodes reported that static fields held other objects.

**Cause.** The elements of the exception's stack trace were numbered as constants, and the stack has another depth in the
check than on a node.

**Fix.** A stack trace is not entered, like the backtrace that it is made from.

**Test.** `UnusualCodeTest.aConstantsNumberDoesNotDependOnTheDepthOfTheStackThatMadeAnException`, which failed before, and
`Linking.CaughtExceptionInAConstant` in the corpus.

**Cost.** None.
