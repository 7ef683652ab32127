# The check deleted a default method that a reference runs

**Found by.** An independent review.

**How it showed.** A request through a generic super-interface ended the run with an `InternalError`.

**Cause.** A program's virtual calls were followed only into instantiated classes, and not into the interfaces of which there
may be references.

**Fix.** Both kinds of receiver are followed for every call. The flow analyses already took a reference to run any default
method of that name.

**Test.** `Loopholes.BridgeThatAReferenceRuns` in the corpus, which failed before.

**Cost.** None.
