# Without a locale, `--set region=Zürich` was garbled, and a wrong total was saved

**Found by.** A tester of the clients and data formats.

**How it showed.** With no locale, as under cron or in a bare container, the program got two replacement characters for the ü, matched no row, and saved 0 for 1000.

**Cause.** The JVM decodes its arguments by the locale, and the C locale has only ASCII. So it was for every argument, among them keys, names and the reasons of holds.

**Fix.** Where the locale is C or unset, the launcher gives the JVM `C.UTF-8`. The command refuses any argument that still could not be decoded, as under a locale that is named but not installed.
The clients send their commands to `serve` in UTF-8, and not as arguments.

**Test.** `ReleaseTest.anArgumentIsNeverGarbled`.

**Cost.** An argument can no longer hold U+FFFD itself. A key that 0.2.0 garbled is now another key.
