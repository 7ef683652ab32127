# Naming another archive made a restored cluster pass for sound

**Found by** a tester of the archive's witness.

**How it showed.** All machines went back whole, and other commands refused the cluster. `idem cluster set --archive NEW` exited with 0. The older state was then served, and a key started a second run.

**Cause.** The command consulted the witness only after the change, since the old one may be gone. The new one took the stale history as its first.

**Fix.** It first consults the present witness, and goes on with a warning only if that can't be used.

**Test.** `ArchiveTest.machinesThatWentBackWholeAreRefusedUntilTheyAreRecovered` fails without the fix.

**Cost.** Replacing an archive whose server is silent takes three minutes longer.
