# `verify` never ended on a cancelled run with as many endless objects as cores

**Found by** a tester of the clients and the operator's tools.

**How it showed.** A cluster had saved a result beside several endless loops, since it pauses loops. `verify` of that record said nothing.

**Cause.** The reference has a carrier for each core, and a virtual thread that only computes keeps its carrier.

**Fix.** When it checks a stopped run, the reference doubles its carriers after each second in which waiting objects had no turn, up to 8,192.

**Test.** `TrueRecordsTest.soAreThoseOfOneWithMoreEndlessObjectsThanThereAreCores`.

**Cost.** A stopped run whose requests each take over a second is checked with more of them under way at once, which takes more memory.
