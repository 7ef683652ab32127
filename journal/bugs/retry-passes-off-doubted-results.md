# A retry, `--input-from` and `archive` took part of a run for all of it

**Found by.** A tester of the clients.

**How it showed.** While a returned disk knew more results of a run than the cluster, `wait` and `results` exited with 1. `submit --key --out` and `archive` exited with 0, and `--input-from` started a run on the short list.

**Cause.** Each command had to ask for that doubt itself, and only two did.

**Fix.** Whatever follows a run to its end asks then, through `RunOption.requireAllKnown`. So does `--input-from`, and so does `archive`, after it has copied what there is.

**Test.** `AroundARecoveryTest.norDoesARetryOrACommandThatPassesItsResultsOn`.

**Cost.** One more request for the status at the end of `submit`, `wait` and `run`.
