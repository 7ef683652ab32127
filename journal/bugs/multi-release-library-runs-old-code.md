# A multi-release library ran its oldest classes

**Found by.** An independent review.

**How it showed.** A library gave 8 in Idem and 17 in plain Java.

**Cause.** `ProgramJar` passed over all of `META-INF/`.

**Fix.** If a jar says `Multi-Release: true`, each class is taken in its highest version up to that of the JDK, also if it
has no other. That holds for the program's own jar and for nested ones.

**Test.** `PackagingTest`, whose two multi-release cases failed before.

**Cost.** None.
