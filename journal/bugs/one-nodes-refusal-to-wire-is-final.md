# One node that could not wire a program refused it for all

**Found by** an independent review, and by a tester whose largest node, a worker, had a full disk. That refused every submission.

**How it showed.** One of three nodes could not write to its temporary folder. Two of a submitter's eight submissions were refused. In the simulator, such a node also failed a run in an upgrade, and one passing refusal failed a run that awaited its twin.

**Cause.** `FirstWirings`, `MissingTwins` and `RunRewirer` each asked one node, at random, and took its refusal for the program's fault.

**Fix.** `BuildCalls` asks up to three machines in turn, for all of them. `MissingTwins` also tries once more after its minute of grace, since twins may have a single machine.
A refusal does not say whose fault it is, and to add that would change the protocol.

**Tests.** `UpgradeTest.soItDoesIfOnlyOneOfThreeNodesCanWireIt` and `TwinTest.aRunGetsItsTwinThoughEveryNodeHasRefusedOnce` fail without the fix. A submitter's case has no test of its own, but the same three node processes now took eight submissions of eight, and the tester's cluster five of five.

**Cost.** A program that no node can wire is tried three times before it is refused, or six as a twin, whose run fails a minute later. Three unfit machines can still be picked in a row, and always are if they have more cores than the rest. Giving the last try to a server would help then, and was not tried.
