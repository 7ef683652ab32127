# A recovery that keeps a second founding does not fence the first

**This bug is open.** It gives wrong answers. No fix has been tried, and it has no test of its own.

**Found by** a tester of recoveries.

**How it shows.** A cluster's only founder was replaced with `--found` left on, while it and the operator were cut off from the other three voters. A recovery kept the second founding, and a run was saved there.
When the cut healed, the recovered leader stopped leading. The old side served without that run, and its key started a second one. That happened in two tries of two.

**Cause,** partly inferred. The recovery keeps the first generation, so no greeting ends the old side.

**A fix to try.** A recovery of a second founding could always make a new generation.
