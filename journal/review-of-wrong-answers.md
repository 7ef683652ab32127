# A review of the fixes of wrong answers and losses

An independent review, by a model that wrote none of them, tried to break the fixes that came after b6d3a6d5. It read the new code for assumptions that might fail, and staged those failures in the
simulator or on local processes. Where a row says "read", nothing was run.

## What broke
| finding | page |
| --- | --- |
| `submit --key` gave one of a jar's programs the results of another, with exit code 0. | [key-takes-one-program-for-another](bugs/key-takes-one-program-for-another.md) |
| Three voters on one machine kept one copy of each result. | [voters-on-one-machine-keep-one-copy](bugs/voters-on-one-machine-keep-one-copy.md) |
| C2 still dropped a counter's mask that was written as two shifts or an unsigned division. Once those were hidden, a rotation, an exclusive or with zero and a cast to `double` did the same. | [jit-misses-a-counters-wrap](bugs/jit-misses-a-counters-wrap.md) |

Each round of hand-written masks found more, so there are probably others. All five forms are contrived, and each needs a counter that starts above its mask.

## What held
| part | what was tried |
| --- | --- |
| Copies | `ChurnTest` starts with 1 to 8 machines. While a run saves, and after it, it adds, removes, pauses, restarts and empties machines, and destroys a minority of the voters with some of the others. It strikes as soon as `status` says settled, and checks then that a majority of the voters has every blob. It held for 64 seeds, and for 120 more once surplus copies were dropped, which happened in 6 of the 24 seeds that were counted. The one stall that it met is below. |
| Dropping surplus copies | Read. The leader checks the holders against its own policy before it commits. A node that restarts gives every copy a new stamp, so a late order to delete finds no match. |
| Recovery | On three processes, six running runs were cancelled, two voters went back to a backup in which they ran, and the third lost its seat. `cluster recover` gave every run its phase, its number of results and its key. |
| The queue | Read: an attempt's end fences its saves, and the next attempt's owners close the replay gate. A key is decided in the ledger. On three processes, a queued run was cancelled, and another waited through the loss of a node and its folder, and finished, while `logs --follow` waited for it. A recovery from a backup with a queued run was only read. |
| `verify` | Eleven edits of a manifest, and a missing result. A cut manifest is refused. Eight edits and the missing result are called different. The other two are below. |
| The torn tail | A sector of zeros in the middle of a lone voter's log, with 72 KB of confirmed entries after it. The log was cut there, the disk's mark kept the group from starting, and a recovery found all the results. |
| The importer | Read. `results --data` on a folder of format 0 without its index gives the log's runs, and without its log too, exits with 2. |
| C2's comparisons | 27 forms: pairs of tests in `do` loops and in two loops, method references, `compareTo` and bounds checks. Five were wrong in plain Java, and none after the rewrites. The loops were right in plain Java too, so they show little. |
| Sums in vectors | 70 loops: odd bounds, other objects' fields, overridden helpers, variables that pass between turns, ties, NaNs, signed zeros, casts and shifts, with counters near both ends of `int`. 23 were vectorized. One node with `idem.kernels.eager` gave the reference's bits for all, on one processor. The switch to vectors after a trial was not run. |
| Tables | The text, hash and equality of files, splits, tables and columns; `InputFile.read` into a constant, which is refused, and into a shared value. The reference and one node agreed on all. |
| Logs and traces | A logger of the program's own, and a supplier or a `toString` that changes a constant, are refused. Exceptions that count the calls of `getCause`, `getMessage`, `toString` and `getStackTrace` gave the same counts on the reference, on one node and in `verify`. |

## What is left
- `verify` exits with 0 for a bundled example's manifest whose code hash was edited, whatever its histories say. It then says "same results", and the results are indeed the reference's.
  A manifest that was cut down to some of its results, with a folder to match, is "incomplete", and needs `--complete` to fail. Both are as documented.
- A log that is cut at a sector of zeros loses the entries after it for good. In the case above, a run that had finished just before `cluster down` was then "end unknown", with all its results, since its end had not reached the index.
- A group with no spare and a dead seat never calls itself settled until that node is removed. And the last removal of a scale-down waits for a second copy while dead nodes are still on the roster, with a message that does not name them. Both err on the safe side.
- A new leader counts a copy as sound until its first survey of that disk, so `results` may list as saved, for a moment, a result that has no copy. This was read.
- A CSV file's decimal mark is taken from all its columns. So in a file with semicolons, codes such as `4.10` make `1.234` a fraction, unless another number has a decimal comma. This was read.

## The tests that were changed
| test | verdict |
| --- | --- |
| `QueueTest.aRunDoesNotFailOfWhatAnotherTakesWhileANodeIsAway`, for a case of `ShelterTest` | **Weaker.** It passed with an `AdmissionPolicy` that fails every run that lacks memory, since one filling only deals a run out again. It now fills until the queue decides, and fails with that plant. |
| `QueueTest.aRunThatKeepsFillingHeapsBesideOneThatHoldsNothingFails`, for the other | As strict. It fails with a policy that never blames a run. |
| `FolderFormatTest` | **Weaker.** Its cases of marks that a crash leaves had gone. `ImporterTest.anyMarksThatAnEarlierBuildMayHaveLeftGiveTheSameImport` has them again, on real old folders. They pass. |
| `StrandedResultsTest` | As strict, by reading. A saved result is planted with the confirmation that a real save now leaves, which `DurabilityTest` shows, though only in the simulator. An open bug became a passing case, and one case is new. |
| `DiskInventoryTest` | As strict, by reading. The three cases were of a mechanism that has gone. The one that is left asserts both outcomes. |
| `SavedCopiesTest` | As strict, by reading. The ledger ends up with the same holders, and no assertion changed. |
| `RepairerTest.aFourthCopyGoesOnceTheHolderThatWasAwayIsBack` | Sound, by reading. It was an open bug's test, whose two seconds only bounded the wait for a failure. It now waits 30 s, as the class's other cases do, for exactly three copies, and also asks that the record names those. |
| `OldBugs.drainWithASlowLog` | As strict. Its time limit is the same, and `OldBugsTest` still sees it fail with the old bug planted. |
| `DownloadsTest` | As strict, by reading. It asks for a remark on each of the 60 results, and for as few waits. `RunsInTroubleTest` has the exit code. |
| `HealthTest` | As strict, by reading. Its count after a reset leaves out a client's connection, which the reset does not break. Those with nodes count whichever end opened them, within the same bounds. |
| `ClusterSimulation` | Stricter. Every run is judged, and the rivals draw their chances after all that was drawn before. Its check of a save still asks for two disks, and not for a majority of the voters; `ChurnTest` and `DurabilityTest` do. |
| `testing/promises` | As strict. A queued run counts as not stopped everywhere, also after a cancellation. |
| The script of `many-runs-restart-every-node` | Stricter. It also waits for the queued runs, within the same time. |
| `SimulateCommandTest.settingsComeFromOnePlace` | Rightly deleted. It asked for a refusal of what is now a feature, which `SettingsOverlayTest` covers. |
| `StoredShapesTest` | As strict for today's format. It no longer pins the list of an old one, for which the frozen clusters now stand. |
| `OtherFormatTest` | Stricter. It has four formats, and compares the runs, results, manifests and traces. A later format is still refused with nothing changed. |
| `LauncherTest`, `MiscompiledTest` | As strict. No scenario or answer changed, and the JVM is now told to have C2. |
| `OasisTest.noEventsGiveNoInsuredLoss` | Rightly replaced. It asked for the bug, and `MeanLossesTest.aTableWithOnlyItsHeaderIsRefused` asks for the refusal. |

Each of the twelve known wrong answers and losses, and each of the three recoveries, has a page under [bugs](bugs/README.md) that names a test which exists. Two of those pages
still led with tests that had been replaced, and were corrected.
