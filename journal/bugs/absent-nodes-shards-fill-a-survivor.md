# The shards of absent nodes filled the nodes that were up

**Found by** an independent review, as a neighbour of [a run that failed in an outage](outage-of-other-nodes-fails-the-run.md).

**How it showed.** With 27 of 32 simulated nodes away, each of the rest restored all that it was given, room or not. A real node then stopped
whichever run was growing, and that run failed if it had few shards there.

**Cause.** A node fetched and restored all its new shards at once, and nothing knew whose they were when the heap was full.

**Fix.** The coordinator's sizes are guesses, a new leader has none, and none of them knows the other runs. So the node decides, by weighing.

- A view says whether nodes are away. The shards that it brings are *sheltered* (`Shelter`).
- They are fetched a sixteenth of the heap at a time (`Intake`), and the heap is weighed after each. The limit is the one at which a run was stopped
  before, so no run that fitted now waits.
- When the heap is full, then or later, the run that shelters most is stopped there first (`MemoryGuard`). It lets go of everything on that node, so two
  runs never wait with half each.
- A run that is stopped beside another, where either shelters shards, does not fail while nodes are away. It is dealt out again when one of the others has left the node,
  or when no node is away.

Left as it was: the first shards of a run are not sheltered, nor those of a drained or removed node, since there is nobody to wait for.

**Test.** `OpenMemoryBugsTest.theNodesThatAreLeftAreGivenNoMoreThanFits`, and `ShelterTest`. A simulated node had no heap to weigh; it now has one, if its test gives it a size.
Once, seven of ten real nodes were paused in turn under a run of 450 MiB and a small one. The large one gave up the three that were left, the small one went on, and both ran again on all ten.

**Cost.** While a node is away, a run that fits nowhere and shares a node waits until the other run has gone, and fails only then. Another's greed can cost a run that shelters shards
a new deal. Views and one report have a new field. Speed was not measured.
