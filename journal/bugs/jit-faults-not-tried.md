# Nothing checked that all nodes had `IDEM_C2=off`

**Found by.** A reading of the manual, which said so.

**How it could show.** One node that was started without the switch ran its share of a run with C2, and nothing said so.

**Fix.** The switch is part of the build's line, so a run uses only the nodes that have it as its client does. `verify` leaves it out when it compares builds, since the bytes must be the same either way.

**Two reports of upstream's.** JDK-8377163 is still not tried: a search of OpenJDK's pull requests did not find its description or its test. JDK-8387073 needs one of Intel's processors, and the machine at hand was again an AMD EPYC.
The options that [we believe each needs](../looking-for-faults-of-c2.md) stay off, and what may be left is `one-wrong-bit-is-saved`.

**Test.** `CompilerChoiceTest.theSwitchIsInTheBuildsLineButMakesNoOtherBuildForAnAudit`.

**Cost.** A client without the switch is refused by a cluster in which every node has it. A run whose nodes are all restarted with the other setting starts again.
