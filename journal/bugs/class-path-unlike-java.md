# A jar's Class-Path was followed otherwise than by Java

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** An older version of a class ran, with exit code 0: when a library had a `Class-Path` of its own, when the
path named a folder, and when the jar was a link.

**Cause.** `ProgramJar` put a library's libraries last, passed over folders, and looked beside the link.

**Fix.** It goes depth first, starts from the program's real file, and reads classes from a folder when they are asked for.

**Test.** `PackagingTest.theClassPathIsSearchedAsJavaSearchesIt` compares it with a `URLClassLoader`, and failed before.

**Cost.** None.
