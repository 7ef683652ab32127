# A new control group starts its runs from their beginnings

**This is open.** No result is wrong or lost.

**Found by** our own trials of [outages](../outages.md#again-with-results-in-packs). In one, a run saved nothing for 240 s after a recovery.

**Cause.** A recovery that makes a new group hands each running run to the ledger as it was submitted, though its last checkpoints may be on the disks that survive.

**What we worked out, and did not build.** We had thought those checkpoints useless, since a surviving log may name older ones than the senders had trimmed to. That is wrong: any whole commit is consistent by itself, as a fallback is.
So the run could begin with the log's last commit [on its shelf](../shelving-a-commit.md), go to it if it can be had, and go back if a layer turns out to be gone. The engine needs nothing more. The recovery needs all of this:

- `RunStart` must keep the commit, the open chunks that it names, and the results that had been saved by then.
- The commit may be used only if all those results were found. A checkpoint does not publish them again, so the audit at the end would otherwise fail a sound run.
- The holders must be given their new numbers, so each disk must list its layers, where it now lists only durable blobs.
- Nodes and the collector drop the checkpoints of a run that the ledger does not have. They would have to keep them until the recovery is over, and the new attempt's epochs would have to count on from the old one's.

Each step changes how a recovery decides what to keep, where a mistake loses saved results. We did not think that they could be tested well enough in the time that was left.

**Test.** `LostGroupTest.itGoesOnFromACheckpointThatHasSurvived` is expected to fail.
