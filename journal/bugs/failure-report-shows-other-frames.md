# A report showed frames that were not the exception's

**Found by** those who [built the reports](../where-an-exception-came-from.md).

**How it showed.** An exception that a program kept, and threw after the method that made it had returned, lacked that method's callers on a cluster. If a later call of the same
method threw it, it got that call's callers. And a request whose stack was not kept was shown with up to three stacks of other requests, of which at most one was like its own.

**Cause.** A node resumes a method without its callers, and added them only when an exception left a resumed method, by matching names.

**Fix.** The callers are added while the method that made the exception is still running: when the program has made one that it does not throw at once (`Exceptions.made`), when it catches one, and
when one leaves the method. Another request's stack is shown only if it must be the same, because the table is not full and has just one stack for that method. Otherwise the report says how to log it.

**Test.** Three cases of `SameTraceTest`, which begin at `anExceptionThatIsKeptAndThrownLaterHasTheCallersThatMadeIt`.

**Cost.** An exception that is made or caught under a resumed method now has its stack built at once. A tester's program that does little but catch exceptions after a wait took three times as long as on 0.2.0: 22.5 s against 7.3, and 30.8 against 10.3. A method that
throws often from several places gets no stand-in for a later request.
