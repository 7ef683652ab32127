# `verify` exited with 0 for a record from which results were withheld

**Found by.** A review of the documents' warnings.

**How it showed.** 19 of 22 results were left out, with the receipt and the histories. `verify` said `incomplete`, and exited with 0.

**Cause.** Such a record looks like that of a run that was stopped, and that passed by default.

**Fix.** A manifest without a receipt gives exit code 1, unless the caller gives `--allow-incomplete`.

**Test.** `AlteredRecordsTest.aRecordThatIsCutDownPassesOnlyIfThatIsAllowed`. The tests of stopped runs give the new option, and also expect 1 without it.

**Cost.** A script that verifies stopped runs must give the option.
