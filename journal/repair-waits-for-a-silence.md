# Repair waits for a silent node

**Problem.** After a cut of 60 nodes in 600, repair took about a tenth of the leader's only core, while the coordinator needed it for the recovery.
The nodes were back within seconds, so every copy was wasted, and the trimmer then had to drop it again.

**Choice.** Repair goes on counting the copies of a disk for the first 15 s of its silence, as long as the live copies are safe without it (`store/SilentDisks`).
The policy says what is safe, from the rules that it already had.

| blob | waits while its live holders are |
| --- | --- |
| Durable | A save's quorum, and all that a drain and the next voters need. Without those last two, a drain or a voter's replacement would wait for the silent node too. |
| Layer | Two that stay. A fallback's must also still outlive the workers and a zone. |

| option | why not |
| --- | --- |
| Wait whatever is left | A cut that takes two voters leaves most results on two of five, which is less than a save promises. |
| Let layers wait in small clusters too | [Churn on 12 nodes](bugs/churn-outruns-checkpoints.md) lost layers unless they went to a voter at the first loss, and nothing tells a vanished machine from a silent one. So up to five machines for each voter, layers are copied at once, as before. |
| Keep the start of a silence in the ledger | A new leader now waits 15 s afresh. That delays only copies beyond the safe ones, and needs no entry. |

**What it gains.** In `SilentHoldersTest`, on 30 simulated nodes, a cut of 5 s that takes a voter and another holder copies no result, and one that takes a layer's holder does not copy that layer.
By arithmetic, a cut of a tenth of the nodes touches 27% of the layers, and leaves 2.7% with one holder. Only those are copied now. We did not measure the leader's CPU on a fleet.

**What it costs.** After a real loss, the copies beyond the quorum come 15 s later, and so does `settled`.

**A wrong guess.** The first test gave the repair of a layer 5 s from the cut, and failed. The leader took 5.5 s to suspect a node that had just come back from another cut, and the copy followed within half a second. The test now counts from the suspicion.

**An existing test changed.** `DurabilityTest` made surplus copies with pauses of 5 s, which now make none. Its pauses last 20 s, and it asserts the same.
