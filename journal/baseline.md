# The baseline

The first commit that did the main job from submission to saved results is `a22758a`, tagged `baseline`. Later versions
are measured against it. It has the check, checkpoints and replication, and no tuning.

| job, on 8 nodes with 4 GiB heaps | machine | seconds | core-seconds |
| --- | --- | --- | --- |
| `flood`, three runs | an otherwise idle 32-core VM | 55.1, 45.0, 48.9 | 1,129, 1,008, 1,033 |
| `flood`, the very first run | a 32-core VM under a load of 30 to 70 | 84.1 | 1,168 |

The first run's results had the expected hash. `night` itself was never run at this commit. The other programs' figures are
in [data-path-speed.md](data-path-speed.md).
