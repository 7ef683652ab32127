# `--key` took one of a jar's programs for another

**Found by** an independent review, on a real node.

**How it showed.** A jar had the programs `Gross` and `Net`. After `submit --program Gross --key K`, the command `submit --program Net --key K` was not refused. It fetched the results of `Gross`, and exited with 0.

**Cause.** A key's run is compared with a new submission by the hash of the code, which covered only the classes that the program reaches. Programs that refer to each other reach the same ones.

**Fix.** The hash begins with the name of the program's own class (`Origin.codeSha256Of`). It is only ever compared within one build, so older manifests still verify.

**Test.** `ScheduledRunsTest.aKeyTellsApartTwoProgramsThatUseTheSameClasses`.
