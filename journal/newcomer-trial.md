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

## A second trial, from the tarball of 0.2.0
An independent review, by a model that wrote none of Idem, worked from the docs in an empty folder. The machine was overloaded, so it took no timings.

**Worked as written.**
- The project of `idem new` built, ran and verified.
- Two planted bugs showed plainly. For a division by zero inside `BigDecimal`, both executors named the contract, request 731 and the caller's line. A limit that
  was never reset showed in the log. The same model planted them, so this shows that the output has what is needed, and is no blind test.
- A sweep of 20 variants ran from Python. A run that lost a node logged the same 180 lines, each once, as one that did not.
- One program read three Parquet files by splits, and wrote a roll-up and an appended table of 31 MB, both in folders. A second read those by `--input-from`.
  The command and both clients gave the same bytes and receipts. Both stages were signed and verified, and a wrong key and a changed byte were caught.
- Six Monte Carlo kernels were written before reading `docs/vectors.md`: pi, a call option with `nextGaussian`, a Pareto layer, a compound Poisson sum, price paths and credit
  defaults. `check --loops` called 8 of their 10 loops vectorized, with at least one in each, and `verify` agreed with `run`. Whether each kernel then ran, or gained, was not measured.

| What tripped | Change |
| --- | --- |
| `sweep` had no `input_from`. | It has. |
| `verify` of a jar with several programs asked for a name "in the manifest", which reads as the run's. | It says the jar's, and the docs say to give `--program` again. |
| The dashboard called a node a worker that `status` called a server. | Both say server. |
| `DashboardPageTest` once saw a run's failure beside a table that called it running. The table comes from the last poll, and the failure from a fresh request. | The page holds an ending back until the poll agrees. The test is unchanged. |
| No page said how to list the input, how to see the wiring's stack, that only `submit` takes `--input-from`, or how to begin the tutorial without a clone. | The docs say so. |
| The docs said that a manifest is not signed, and that a task stays on its machine. | They allow for signatures and lending. |

**Left as it is,** until [a later trial](#a-blind-trial) mended the first three.
- An exception in the wiring shows one line of source, and its stack only with `IDEM_DEBUG=1`.
- A manifest does not name the program's class.
- The time that `idem wait` prints is that of the wait, and not of the run.
- The plot of results marks a lost node only if they waited for it.
- `check --loops` says "vectorized" without saying how much of the loop is. It says so of the compound sum's outer loop, whose years share a generator and draw unequal counts from it.

## A blind trial
Another model, which had read only the docs, installed the tarball. Its roll-up of 5 million rows in 25 Parquet files compiled and ran at the first try, and DuckDB gave the same totals, also for all 20 variants of a sweep from Python.

This time the two bugs were planted by someone else, in a jar without its source. The report gave the object, request and line of a table that was one entry short. The log showed one object with a share of 35.0 where the others had 0.35.

| What tripped | Change |
| --- | --- |
| The report said `ArrayIndexOutOfBoundsException`, with no index or length, since programs must not see the JVM's messages. | The trace, which no program sees, has them. The messages for null pointers and casts stay out, since they name rewritten code and class loaders. |
| No page said whether `year=2027/` in a file's name is a column. | The docs say that it is not. |
| `verify` wanted `--program` again. | The manifest has an `entry` line. It is written only after `--program`, so other manifests are as they were. |
| `wait` said 0.05 s for a run of 10 s. | It takes the time from the run's trace, and gives none if there is no trace. The ledger has no time for a run's end. |

An object that logged 2,000,001 messages left 56,175, with marks for exactly the other 1,943,826, and a quiet object's one line stayed. A data class from `kotlinc` was told of `@JvmRecord`, and ran with it.
