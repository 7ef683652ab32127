# `cluster recover` from a read-only folder never showed its report

**Found by** a tester of the operator's tools.

**How it showed.** With no first node left, the recovery was carried out, and the command then failed on writing the new founders, before it had printed anything.

**Cause.** Three of the four notes that it makes in the cluster's folder afterwards could end the command.

**Fix.** Each now only warns, and says which line to add by hand. A neighbour: `submitted` was rewritten in place, so a full disk could have emptied it. It is now replaced whole.

**Test.** `AroundARecoveryTest.aRecoveryReportsThoughItCannotNoteWhatWasLost`.

**Cost.** None.
