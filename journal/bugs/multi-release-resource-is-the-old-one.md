# A multi-release jar's resources came from its base

**Found by.** A tester of what programs compute.

**How it showed.** Plain Java read 0.05 from `META-INF/versions/21/rate.txt`, and Idem 0.03 from `rate.txt`.

**Cause.** Only classes were chosen by version.

**Fix.** `ProgramJar.entriesByPath` chooses for both, also in nested jars. Two more differences from Java went with it. A class of the JDK's no longer finds the program's files, and a folder's entry reads as an empty file. A computed name finds the first 1,000 of those.

**Test.** `ResourcesTest.aMultiReleaseJarGivesWhatJavaWould`, which asks a `URLClassLoader`.

**Cost.** None.
