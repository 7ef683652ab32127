# A page's block could not grow past 1 GiB

**Found by** an independent review, by reading.

**How it showed.** It was not run, for lack of memory. A string of 1 GiB in a paged state would have failed its checkpoint with a negative size.

**Cause.** `ValueWriter` doubled its buffer's size in an `int`.

**Fix.** It grows up to the longest array that there can be. Past that, the error says what to do.

**Test.** `ValueWriterTest`, of the arithmetic alone.

**Cost.** None.
