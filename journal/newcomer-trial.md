# An independent trial, from a fresh clone

**Problem.** The authors know what the docs mean. So someone who wrote none of Idem cloned it, with Java 17 as the
default, and followed only the README and `docs/`.

**Worked as written.** The demo (21 s with the first build). The tutorial, with a real Maven, through to a cluster and
`verify`, and its `main` method on a plain JVM. `oasis` on three nodes, whose worst error on PiWind was 0.28 of the
tolerance. `verify` on changed results, input and receipt. Status, the dashboard and metrics. Adding, draining and
removing nodes during a run. Nodes started by hand with TLS, from a copy without Maven. Ctrl-C of `run` and `demo`, early
and late, which left no process. Some thirty kinds of invalid input to `catloss`, and wrong paths, ports, credentials and
JDKs: each gave one line and the documented exit code.

| What tripped | Change |
| --- | --- |
| A testkit test set up by the docs did not compile. With JUnit added, Maven 3.8 ran no tests and reported success. | `docs/testing.md` gives JUnit and the Surefire plugin. |
| No page said that `oasis` exists or what it reads, or what `--set` takes. | `docs/examples.md`. |
| `cluster down` said "is down" while nodes that were started by hand still answered. | It looks, and fails if one answers. |
| Ctrl-C of `submit` said nothing, though the run went on. | It says so. `run` says that its results may be incomplete. |
| Errors quoted exception classes, Netty's system calls and the option parser's indexes. A bad JVM option was hidden behind "A fatal exception has occurred". | Plain words. |
| `catloss --set samples=2` complained that `seed` was missing. | It says how to get an input. |
| The docs said that different builds refuse each other, but only the version number is compared. | The docs say that. |
| A second `cluster up` forgot `--cores`. | Its help says so. |
| A planted-bug test demanded that one symptom come first. A change to the engine made another true one come earlier. | It searches the same seeds for its symptom. With its checker disabled, it fails. |

**Left as it is.** `kill -9` of `run` stops its nodes, but leaves their temporary folder. The totals in `status` were once
seen to dip just after a node was removed. A real IDE, several real machines, systemd and Slurm were not tried.

**The tests.** From a fresh clone, `scripts/test` passed in 6 to 8 minutes on 32 cores, and in 11 minutes when held to
two. Other work shared the machine both times.
