# On a busy machine a node's warm-up ended before its program had run

**Found by** `WarmUpTest`, which failed three times on a busy machine. A trial of `5b89789` saved no result under such a load either.

**Cause.** Each of the four rehearsals had a quarter of the time, whatever its hosts took to start.

**Fix.** If none has saved a result, the last goes on until it has, for 40 s at most.

**Test.** That one, unchanged, meets the case only under load. `WarmUpTest.oneThatHasNoTimeStillGoesOnToItsFirstResult` always does, and failed without the fix.

**Cost.** Such a node warms up for longer. A run still ends it at once.
