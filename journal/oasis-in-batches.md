# Oasis: events in batches of 64

This design was [replaced](oasis-as-tasks.md). Its code is in `b6d3a6d5`.

**Problem.** With an object for each item, coverage and node of the terms, a portfolio of 40,000 items is 106,000
objects. A node must add all its inputs for an event before it can apply its terms, and it can't know who has a loss.

**Options.** With one request for each event and edge, PiWind's 1,447 events would be about 270 million requests (by
arithmetic; not run). With all events in one request, each message would be as long as the catalogue, which for a real
model doesn't fit in memory. **Chosen:** 64 events a request, a size that was not tuned. Each edge carries one request a
batch, which is empty if nothing was lost, so a node knows by counting when it has everything. The catalogue stays two
batches ahead of the reports. The cost is that a quiet part of the map still sends its empty requests.

**Measured** on the reference, on 32 shared cores.

| input | objects | requests | seconds | checked against |
| --- | --- | --- | --- | --- |
| PiWind | 113 | 4,419 | 0.7 | every row of Oasis's six published tables, within 0.01 + 1e-6 of the amount |
| PiWind's model, 40,000 random items, six levels | 106,124 | 4.3 million | 7.8 in a 1 GiB heap | a separate script's gul and il for five events, to 0.00001 |

To repeat the first, set `IDEM_PIWIND` to a folder with `model/`, `portfolio/` and `portfolio/expected/`, and run
`OasisTest`.

**Where the tables are silent.** They don't say how many years there are, so it is 1,000 unless `settings.csv` says
otherwise. An item or node that feeds nothing, and a node with no layers, add nothing to the insured loss. A link from
something that doesn't exist is refused, and so is an unknown calculation rule, even in a profile that no node uses.
