# The shape of the manual

**Problem.** The manual had grown by patches, one for each feature. The README's first screen showed no model, and its list of pages had no order. The changelog had 7,900 words, most of them about bugs that were fixed.

## The README's example

It had to show a model, a run and a reused edit on one screen, and be run by a test.

| option | verdict |
| --- | --- |
| `hello` | It has nothing to reuse. |
| `catloss` with an edited file | It is real, but its code fills many screens. |
| A jar that the reader builds | Maven and a `pom.xml` would come before the first result. |
| A new bundled example, `premium`, with a setting | **Chosen.** It has 20 lines, and needs no input. |

The deductible is applied in `publish`, and not in a `map` of the dataset. A stage's functions travel together, so there it would be part of every task's argument, and by the rules of reuse nothing would be spared. That variant was not run.
The what-if skips 33 of 35 objects. `TutorialTest` runs the README's commands, and compares their output and the model's source with the page.

## The changelog

It now has 2,000 words. The steps of all earlier upgrades stay, since a folder of any earlier format can still be imported. Steps that a later one replaces were merged, and the lists of fixes went, but for a sentence on those that changed results.

## The pages

`docs/README.md` gives an order of reading for each of five tasks. The names of pages and their headings stayed, since the code, the list of promises and the journal link to them.

| what | where it went |
| --- | --- |
| Why the check is sound, the search of the JDK, and the remedies for the JIT | `docs/internals/check.md` |
| What to back up and what never to restore, which was spread over five pages | One table in `docs/operations.md` |
| What earlier releases leave behind, from four pages | One table in `docs/upgrading.md` |
| The terms that a user meets | The glossary, which had only the control group's |

A script looked up in the sources every method, option, property, script and quoted message that the pages name. The pages on setting up, roles, holds, the archive and recovery were then followed with a release's tarball, on three nodes with TLS. That and a reading found these:

| the manual said | the product |
| --- | --- |
| A cluster does not run the wiring again. | A node does, for a submitter or an operator. |
| Python's `submit` takes `remember`. | It has no such argument. Every submission remembers. |
| The Java client has the calls of the Python one. | Its `runs` takes no filter, and it has `runWithKey`. |
| A client's small run takes 0.3 s, and on another page 0.15 s. | The first table was of an earlier build, and is [kept below](#figures-that-left). |
| The changelog's steps were complete. | They lacked the new version in a program's `pom.xml`. |

**What is missed.** The manual is ordered, but no shorter: it has 83,000 words, where it had 82,000, and 16,000 are on the internals. Nearly every sentence states a limit or a case that still holds, and the list of promises cites many. Most timeouts and thresholds were not compared with the code, and nor were the names that it puts together, such as those of metrics.
"Worker", "key", "probe" and "recovery" each keep more than one meaning.

## Figures that left

These are seconds for `hello` on a warm local cluster of three nodes, on an idle AMD EPYC with 32 cores, before small runs became cheaper. Each is a median, from each of three runs of `bench/clients`.

| through | until it is accepted | until it has ended |
| --- | --- | --- |
| a Python client that stays | 0.070, 0.065, 0.063 | 0.29, 0.29, 0.31 |
| a Java client that stays | 0.068, 0.102, 0.088 | 0.24, 0.25, 0.33 |
| a fresh `idem submit` | 0.93, 0.95, 1.17 | 1.13, 1.07, 1.11 |

A new client's first submission and wait took 1.3 to 2.0 s, since they start the JVM.
