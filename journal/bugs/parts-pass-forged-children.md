# Every part passed a forged line of children

**Found by** the fix for [altered records](whole-audit-in-parts-passes-altered-record.md), which left it open.

**How it showed.** Two objects each spawned a child. The manifest's `children` line was altered, and its receipt computed anew. A plain `verify` exited with 1, but both parts with 0.

**Cause.** The line is one sum. A part that has only some of the children can't tell a forged sum from one to which other children added something else, and no part had them all.

**Fix.** If the record has any children, part 1 repeats every object, as it already did for [a circle](parts-miss-a-circle-of-waits.md) that has them all. It does so even if its own children add up to the line, since the line may omit the others'.
If the record says that there were none, the part of any parent refutes it. This also covers the runs of earlier builds.

**Test.** `ChildrenInPartsTest`, which failed without the fix.

**Cost.** Part 1 of a run with children takes as long as a whole repeat. The other parts, samples and `replay` are as they were. A sum for each wired object would make the parts even again, but needs a new format of outcomes and manifests.
