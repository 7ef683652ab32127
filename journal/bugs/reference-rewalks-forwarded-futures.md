# The reference walked a chain of forwarded futures at every reading

**Found by** an independent review, and then a tester of the engine.

**How it showed.** A chain of 50,000 tail calls with as many readers had not passed its first future after a minute.

**Cause.** Each `get()` decoded every reply on the way to the value.

**Fix.** A reader that reaches the value points every future on its way at the last one. Readers that wait while the chain is still growing each follow it once, as before.

**Test.** `ForwardingTest`. The tester's script exits with 0.

**Cost.** A field in each future.
