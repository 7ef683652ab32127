# A waiting client was refused in a recovery's last moment

**Found by.** The audit `fenced_apart`, whose checker was then widened to excuse it.

**How it showed.** A `submit` that had waited for 70 s exited with 1, 50 ms before the recovery ended.

**Cause and fix.** They are those of [a later find](wait-fails-in-a-recovery-with-an-archive.md): a client now waits while the archive's latest mark is a fence.
The checker again excuses only commands that can reach the old group. A command that runs out of patience at the fence says [just that](misleading-messages.md), so it is told from a refusal.

**Test.** `SafeRecoveryTest.aCommandThatMeetsTheFenceCarriesOnOnceTheRecoveryHasEnded`. The audit passed once with the stricter checker.
