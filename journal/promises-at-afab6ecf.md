# The promises at afab6ecf

Twins, spot checks, audits, deletion, the archive, spills and format 6 were new, and the last check had run no recovery and no upgrade.
An independent review added rows D60 to D69 and five scenarios, and ran 43 audits. [The verdicts](../docs/promises.md#verdicts) list them.
Their counts of runs and results leave out twins, and runs that were audited or deleted. Each upgrade was a storm of one minute on three nodes, with `--upgrade-from` a build of `b6d3a6d5` or `b606e34e`.

## What broke
- `confirmed_runs`: [a run waited for a twin that never came](bugs/run-waits-for-a-twin-that-never-comes.md). That is fixed in part.
- `disk_after_disk`: [a vanished folder came back in format 0](bugs/vanished-folder-comes-back-in-format-0.md). That is fixed.

Each audit held when it was run once more, after its fix. Both bugs need a fault within a second or a few, so the tests show the fixes, and those audits may not have met them.

## A mistake of the checker's
The first `audited_runs` broke D9: three tapes seemed short of copies. They were of 1.9 to 36 MB, and so in chunks, and the checker looked for a file with each one's whole hash.
It now finds the blobs that a large tape is made of, and asks the same number of copies of each. On the disks of that audit, each of the largest tape's 20 chunks had its four.
The second `audited_runs` had only two audited runs, where the first had 13, since a node then took 15 s to start.

Runs that a scenario deletes had been left out of every other check. What was fetched of them is now compared with the reference.

## The main job
`flood` under the standard faults, on six nodes with about a quarter of a core each, had saved 13 of 402 results after five minutes, and was stopped with no verdict.
`medium` took 210 s in the same conditions, with one stall of 64 s. With a core for each node it took 34 s, so only three faults struck it, and `flood` took 229 s, with no stall over 8 s.

## What the new scenarios don't show
- No machine computes wrongly, so they show that twins and spot checks raise no false alarm, and not that they catch anything.
- In the two audits of `spoilt_spills`, five of twelve faults made a node restart for a spill that it could not read back. Two of those gave `null` as the reason. No flipped byte was read back.
- `recovered_queue` asks only that the back half of the queue finish, since the front may have begun before the fault.
