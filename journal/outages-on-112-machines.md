# Outages on 112 machines

**Question.** [Taints](tainted-results.md) and [shelved commits](shelving-a-commit.md) were tried on one machine, where a cut loses no packets on a wire and a kill loses no writes.
Does the side with the leader go on after a split in half, where it once had no result for 78 s? Are the bytes right after a real power cut, and does the run wait for its checkpoints rather than give them up? Have the standard faults become dearer?
The rules for a large cluster begin at 100 machines, so 112 is about the smallest fleet that answers this.

Each row is one run of `night --seed 1 --every 8`, in this order, on one-core machines with the standard delay and no trained cache. **All four had the right bytes.** The fleet cost 33 core-hours.

| run | build | seconds | what it showed |
| --- | --- | --- | --- |
| The standard faults and sick machines, seed 8 | `b0c739d30` | 30.9 | The longest wait was 1.6 s. It was the machines' first run: 110 had joined, and the first result took 9.4 s. It lasted long enough for the leader to be killed, and its lost disk struck nobody. |
| The same | `20248b487` | 24.8 | The longest wait was 0.7 s, and the first result took 4.9 s. |
| 56 machines are cut off from the voters and the client, 17 s after the submission, for 70 s | `b0c739d30` | 58.5 | The longest wait was 17.9 s. The run ended before the cut did. |
| All lose their power and their unsynced writes after 18 s, and start again 20 s later | `b0c739d30` | 84.2 | From their start, `status` answered after 21.5 s, and the next result came after 32.2 s. |

**What it answers.** The side with the leader no longer waits for the other. Its 17.9 s include the wait of up to 10 s, and computing again from the beginning, so a longer run would wait longer for its next new result.
From the first result to the last, the faults took 21.5 s against 19.9. One pair of runs with different faults can't show so small a difference, but there is no large one.
It says nothing of the targets for 499 machines.
