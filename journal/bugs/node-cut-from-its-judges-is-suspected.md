# A node that had lost only its judges could be suspected

**Found by** `HealthTest.aNodeThatHasLostItsJudgesButNotTheLeaderStays`, when other fixes dealt its schedule anew. An independent review had seen it fail for one seed in 13.

**How it showed.** In a grid of 100, a healthy node was suspected for a second.

**Cause.** The leader's challenge and the answer each take the two shortest paths and one detour. The shortest can pass through the very judges, and a detour often ends as they do.

**Fix.** A challenge to an accused node takes four detours, and so does the answer of a node that misses any of its neighbours.

**Test.** That one, with its seed unchanged.

**Cost.** Three more small packets for each such challenge and answer.
