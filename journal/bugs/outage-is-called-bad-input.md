# An outage during the wiring was called an endless loop

**Found by** a tester of the clients and connectors.

**How it showed.** The cluster was down for a minute while a wiring read `--input-from`. The command said "look for an endless loop", with exit code 2, which a scheduler does not retry.

**Cause.** A second was left out of the wiring's time only if a read ended in it. And every input that could not be read counted as the user's mistake.

**Fix.** A second that one read outlasts is left out too, whatever is being read. A result that the cluster does not give ends the command with exit code 1.

**Tests.** `WiringInputTest.norDoesOneReadThatTakesLongerThanTheLimit` and `OutageInTheWiringTest` fail without the fix.

**Cost.** A wiring whose input is on a mount that hangs now waits for it.
