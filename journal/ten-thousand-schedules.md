# Ten thousand schedules with wider faults

The generator of `ClusterSchedulesTest` waits for the cluster to settle, and every fault of it passes. An independent review wrote a rough one without those limits, which is not part of the project.
It draws faults from time 0, up to three times as many, as many stale disks as [the table](../docs/failures.md#disks) allows, removals, machines that never return, cuts that stay,
destroyed checkpoints, slow logs and links, and up to three runs, of which some are cancelled. Its checkers are the simulator's own.
