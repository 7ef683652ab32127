# Where the manual contradicted itself

An independent review of `0922da71` found eleven places. The stronger promise was kept where it could be.

| subject | outcome |
| --- | --- |
| A held run, against an old tombstone | The stronger holds, by [a fix](bugs/old-tombstone-beats-a-hold.md). `remove --lost` only says that a disk is gone. |
| A deleted run's identity | [See its page](../docs/access.md#limits). |
| Five machines that lose power, of which one stays down | [The wait](../docs/failures.md#not-covered) guards against stale disks, so the page on sizes now names it. |
| How long input is kept | It survives every fault while its run needs it. Keeping it for good would fill the voters' disks with what the submitter and the archive have. |
| `/dev/shm` in the Helm chart | The restricted security standard forbids the host's. That a pod's outlasts its containers is from Kubernetes' design, and was not tried. |
| Scaling down in the chart | `remove` is right. |
| A failure of memory on the reference | It depends on the heap, so it can't be promised to repeat. |
| Exit code 2 for invalid input | A run that has published exits with 1, since 2 tells a script that there is nothing to fetch. |
| `disputed`, a drain that a restart undoes, and the lists of exit codes | Each was two things under one word, or a list that was short. The pages now point to each other. |
