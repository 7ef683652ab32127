# No build verified the results that a run had saved before an upgrade

**Found by.** A tester of the operator's tools.

**How it showed.** A run of 0.2.0 saved a result, started again on 0.3.0, and failed the comparison. Its manifest named 0.3.0, which called the sound result different, and had a word that 0.2.0 does not know.

**Cause.** `Manifest.of` always named the run's last build. That build has shown that it gives the saved results only once it saves another, or finishes.

**Fix.** Until then the manifest names the build that saved the latest result, with that build's hash of the code. If that was the first, it does not say `started-again`.

**Test.** `ManifestAfterUpgradeTest`.

**Cost.** None. The manifest's line for the JDK is still the last build's, which gives only a note.
