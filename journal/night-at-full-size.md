# `night` and `million` at full size

**Questions that a smaller fleet can't answer.** [Sixty-four machines](night-on-a-small-fleet.md) give each the right work, but not the leader, the hubs or the grid.

1. On 499 one-core machines, does `night` now finish under the standard faults with sick machines, and what does it wait for? Five machines fall sick every ten seconds there, and a cut takes fifty.
2. Is the run without faults slower than the release's there too, and where do its packets and its cores go?
3. On 64 machines of eight cores, where does the time of `million` go, now that it has handovers, the rating and no spilling?
