# A full disk under `--out` was reported as bad usage

**Found by.** A tester of the clients.

**How it showed.** The command exited with 2, so the clients raised the error for a wrong argument.

**Cause.** Every failure to prepare the folder was taken for a badly chosen place.

**Fix.** A full disk or quota gives exit code 1. A place that may not be written still gives 2.

**Test.** `WaitingTest.aFullDiskIsNoMistakeOfTheCallers`.

**Cost.** None.
