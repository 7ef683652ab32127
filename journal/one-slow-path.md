# One slow path must not delay every detour

**Problem.** A cut of a tenth had stopped results for 4.2 s on 500 simulated nodes, where one successor took 3.4 s to fetch a checkpoint. We guessed that the store waited for a dead holder.
On 62 rented machines with some sick ones, the critical path also had a batch that took 3.8 s. It arrived when a paused node was suspected, which we take to have been its corner.

**The store was not to blame in any run that we could make.** We logged every fetch of over 0.7 s after a cut of a tenth, with two seeds each on 300 and 500 nodes. Each had asked another holder every 0.25 s, and ended within 0.13 s of the verdict.
Results stopped for 0.95 to 1.13 s, nearly all of it the wait for that verdict. The wait of 3.4 s did not come back, so its cause is not known. The leader's reports and the gate had both changed since.

**The router was.** All of a node's paths shared one timeout, of twice the longest delay that any had lately shown. So one sick peer, or one sick corner, kept the node from looking for any detour for up to 10 s, and that faded by half in 10 s.
That this caused the 3.8 s is a guess, since the router logs nothing.

| option | a call whose first hop is broken, just after another peer was 3.5 s late |
| --- | --- |
| One timeout for all paths. | 6.8 s |
| **Each path learns its own. The shared one learns the delay that over a quarter of the paths have shown.** | **2.8 s** |
| Only each path's own. | Not built. In an overloaded cluster each pair would have to search once before it had learnt, and a search may change the path and send everything again. |

The figures are from `SlowPathTest`, on 36 simulated nodes. The 2.8 s are a second of silence in each direction, and the searches.

**Next.** A path whose frames may linger waits a second longer before its search, although its scout, which does not linger, has gone unanswered. Searching 0.3 s after that scout would save most of that second, but may change paths on busy machines.
