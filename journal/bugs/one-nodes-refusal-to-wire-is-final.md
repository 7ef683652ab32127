# One node that could not wire a program refused it for all

**Found by** an independent review, and by a tester whose largest node, a worker, had a full disk. That refused every submission.

**How it showed.** One of three nodes could not write to its temporary folder. Two of a submitter's eight submissions were refused. In the simulator, such a node also failed a run in an upgrade, and one passing refusal failed a run that awaited its twin.

**Cause.** `FirstWirings`, `MissingTwins` and `RunRewirer` each asked one node, at random, and took its refusal for the program's fault.

**Fix.** `BuildCalls` asks up to six machines in turn, for all of them: the three largest, then voters, and then any at random. `MissingTwins` also tries once more after its minute of grace, since twins may have a single machine.
A refusal does not say whose fault it is, and to add that would change the protocol.

The first fix asked only the three largest, so three large machines that were full still refused everything. A submission needs room on most voters anyway, and any three of five include one of those.
To remember who has refused was weighed, and not built. After a few faulty programs, a large one would then go to the smallest machines.

**Tests.** `UpgradeTest.soItDoesIfOnlyOneOfThreeNodesCanWireIt` and `TwinTest.aRunGetsItsTwinThoughEveryNodeHasRefusedOnce` fail without the fix. With only the first fix, all three seeds of `UpgradeTest.andIfNeitherTheLargestMachinesNorTwoOfFiveVotersCan` fail. A submitter's case has no test of its own, but the same three node processes now took eight submissions of eight, and the tester's cluster five of five.

**Cost.** A program that no node can wire is tried six times before it is refused, or twelve as a twin, whose run fails a minute later. Six unfit machines are still taken for a faulty program, as [the manual](../../docs/access.md#submissions) says.
That takes three unfit voters, unless fewer than three may wire the run, as on the twins' side.
