# The builds that were timed

[The manual's figures](../docs/performance.md) were not all taken on one build. Whoever replaces a figure changes its row here.

| figures | commit |
| --- | --- |
| `night` on 499 machines | `71a9da29` |
| Four runs of `night` at once | `760f2fdd` |
| `million` | `53f242fa` |
| `flood`, cold and warm | `cd6e3780`, `a31ef993` |
| `evening`, with AVX-512 and with AVX2 | `5ea0324b`, `c3d9a8f8` |
| The time of a sample and of a request | `aa77b6c6` |
| `million-short` | `009192b4` |
| A million objects, and marks that share a channel | `87cd26e0` |
| `tree`, `stencil`, `fanout` and `auction` | `e55559ec` |
| `transpose` | `98be6ca4` |
| `turnover` | `88dfb7f7` |
| `scenarios` | `f7cffac2` |
| `rally` | `558484af` |
| A request that its sender waits for | `4f33f755` |
| A lone mark | `ea37ee08` |
| The queries against Spark | `e1b8ee1d` |
| The sums against DuckDB | `4c2afe1d` |
| Input in MinIO | `2157adcb` |
| The other large files | `72003e1a`, or just before |
| [Rented machines](../docs/rented-machines.md#what-it-costs) | `f2a72d08` |
