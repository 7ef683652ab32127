# A program's own call of Math.random was accepted in another root package

**Found by.** An independent review.

**How it showed.** A jar of `model.Main` and `simulation.Events` passed with a warning, and halted at the call.

**Cause.** Every class outside the root package of the entry was taken for a library.

**Fix.** Such a class is now a library's only if that is known: it comes from another jar, its package is in `caching.txt`,
or the manifest names its package in `Idem-Libraries`. A refusal in another root package mentions that attribute.

**Test.** `PackagingTest`. Its first case failed before. Another checks that the tested libraries are still accepted if they
are shaded.

A case of `CheckCommandTest` expected the old rule. It now expects a refusal first, and all that it did before once the manifest
names the library.

**Cost.** A shaded library that Idem does not know, and that has a forbidden call, is refused until the manifest names it.
