# A reader for some charsets could be saved, and never restored

**Found by.** An independent review.

**How it showed.** A run with a reader of `x-eucJP-Open` failed on a cluster with `UnsupportedCharsetException`.

**Cause.** An image holds a charset by its name, and some decoders have helpers whose charsets the JDK does not register.

**Fix.** The image already names the charset's class. A reader makes a new one of that class, unless the name gives one of
exactly that class.

**Test.** `CharsetsTest`, for every charset of the JDK. It failed before.

**Cost.** None.
