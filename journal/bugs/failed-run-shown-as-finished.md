# A run that failed was listed as `finished`

**Found by.** An independent review.

**How it showed.** After an object had halted, `status` and `results` said `finished`, and `results --out` exited with 0.

**Cause.** Only the outcome's blob said whether a finished run had succeeded, and no listing read it.

**Fix.** The coordinator ends such a run with `RunCommand.FinishInTrouble`, which records the first trouble as the run's error.
`Phase.given` makes that `failed` in `status`, `results`, `cluster recover`, the dashboard and the metrics. `results --out`
fetches what was saved, and then exits with 1, as it does for a run that was stopped or cancelled. A mere listing exits with 0, as
`status` does. For a run that an older build finished, `results --data` reads the outcome; the other listings [were mended later](old-failed-run-listed-as-finished.md).

**Test.** `RunsInTroubleTest.aRunWhoseObjectHaltedHasFailedWhereverItIsShown`.

**Cost.** A new kind of entry in the log. A script that fetches a failed or cancelled run's results must expect 1.
