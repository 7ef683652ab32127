# A page's block could not grow past 1 GiB

**Found by** an independent review, by reading, and then a tester of the engine.

**How it showed.** A string of 1.1 billion characters in a paged state failed its run in a checkpoint, with a `NegativeArraySizeException`.

**Cause.** `ValueWriter` doubled its buffer's size in an `int`.

**Fix.** It grows up to the longest array that there can be. Past that, the error says what to do.

**Test.** `ValueWriterTest`, of the arithmetic alone. The tester's script, which needs a heap of 8 GiB, exits with 0.

**Cost.** None.
