# Outages on 112 machines

**Question.** [Taints](tainted-results.md) and [shelved commits](shelving-a-commit.md) were tried on one machine, where a cut loses no packets on a wire and a kill loses no writes.
Does the side with the leader go on after a split in half, where it once had no result for 78 s? Are the bytes right after a real power cut, and does the run wait for its checkpoints rather than give them up? Have the standard faults become dearer?
The rules for a large cluster begin at 100 machines, so 112 is about the smallest fleet that answers this.
