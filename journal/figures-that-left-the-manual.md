# Figures that left the manual

The manual gives each current figure once. These were measured earlier, and are kept here so that they are not lost.

## The peers' first timings

These are for the scalar loop, from `bench/peers/run`.
Seed 1, one otherwise idle 32-core AMD EPYC machine, JDK 25, 2027-01-04. Seconds, every run listed. All outputs were
byte-identical to the plain loop's. Times vary between machines: compare only within one sitting.

| system | fault tolerance | `medium` | `flood` | `evening` |
| --- | --- | --- | --- | --- |
| plain loop, one core | none | 5.3 | 44.6, 49.4, 53.8 | about 1,650 (from 14.1 µs an assessment); `night` about 16,500 |
| Flink 2.3, `--workers 4 --slots 8 --heap 8g` | checkpoints to one local disk | 6.3, 6.3, 6.8 | 25.7, 29.4, 34.0 | 109; 94 with `--spread` |
| the same, `--kill-after 15` | | | 32.1, 32.5, 33.3 | |
| Flink 2.3, `--workers 2 --slots 16 --heap 16g` | the same | | 23.8 | |
| Pekko 1.7, one JVM, `HEAP_GB=32` | none | | 22.8, 23.5, 23.7 | 70 |
| Pekko 1.7, `--nodes 4`, `HEAP_GB=32` | none | 47.4, 49.6, 49.7 | | |

## Rented machines, with 2,500 samples

Each is one run of `bench/rented evening --heap 2g --warm-up 8 --set samples=2500`, on builds before those of [the manual's figures](../docs/rented-machines.md#what-it-costs).
The calm run waited for the host's cores, so ratios to it are too low.

| schedule | seconds |
| --- | --- |
| Calm | 43.3 |
| A worker is replaced every 2 s | 77.1 |
| Half of the workers get notice, and are replaced | 41.0 |
| One node is ten times slower | 43.0, and 52.1 while the host was very busy |
| The workers come 10 s after the servers have begun | 48.8 |

## Rented machines, with all the samples

Each is one run of `bench/rented evening --heap 2g --warm-up 5`, on a build before that of the manual's figures.

| Schedule | Seconds |
| --- | --- |
| Calm | 79.5 |
| A worker is replaced every 2 s | 111.9 |
| Any node is replaced every 5 s | 96.6 |
| A zone is lost after 40 s | 75.1 |
| Half of the workers get notice, and are replaced | 72.3 |
| One node is ten times slower | 77.5 |

The calm run waited for the host's cores, so ratios to it are too low. The run that lost a zone had until then kept a pace that would have ended it in about 65 s.
Results paused for at most 12 s. Replacements mostly cost CPU time, since each new JVM must start and compile.

## The queue on three nodes

100 runs of `catloss` at the size `small`, submitted 20 at a time, all end in 0.83 times what they take one after another: 51.8, 49.6 and 51.7 s against 69.0, 62.4 and 60.3.
That is on three warm nodes with `--cores 1 --heap 1g`, on an idle AMD EPYC with 32 cores, and with all the commands in one JVM. Both times include the client's work.
