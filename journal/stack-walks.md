# Walking the stack only inside a callback

**The problem.** A profile of the main job found 38 of a warm request's 149 ns in `StackCheck`, on `flood` with one node. Every policy walked the stack each time that it was suspended.
The wiring had gained `wiring.validate(() -> ...)`, whose lambda is a `Runnable`. `Plan` matched callbacks by name and descriptor, so `EventCatalogue.run()` became one. All that the call graph
reached from a callback was *in doubt*, and the graph takes a send for a call, so the doubt spread to every policy. No result changed, so no test noticed, and the published figures were taken with it.

## The options

| option | verdict |
| --- | --- |
| Match callbacks by class, and keep the static doubt | It took a warm request from 142–152 ns to 118. But one send from a stream's lambda, or one helper that a constructor shares, would bring the walks back for a whole program. |
| Raise a flag on entering a callback, and lower it at the next walk, as `Waiting` did | Reasoning only. A request that sorts a list and then waits would still walk once each time. |
| **Match by class, and count the callbacks and initializers that a thread is in** | Chosen, for both the engine's suspensions and `Waiting`'s guards. |
| Count in a `finally` | Reasoning only. A constructor can't have one handler around its call of `super`, and a count that is too high costs only one walk. |
| Have each call site announce its receiver | [Rejected before](enforcing-at-run-time.md#waits), since a stale announcement lets a wait through. |

Only the entrances now carry any code: an increment at the top, and a decrement before each return. `pollInDoubt` and the closure over callees are gone. `Entrances` says why the count is never too low.
The walk itself is unchanged, and still decides.

## What it gains alone

`bench/run WORKLOAD --nodes N --seed 1`, on a 32-core EPYC without AVX-512, in three alternate pairs of cold runs. Every run had the right bytes. The host was busy during the first pair.

| | seconds before | after | core-seconds before | after | medians of core-seconds |
| --- | --- | --- | --- | --- | --- |
| `flood`, 1 node | 25.0, 19.6, 19.3 | 17.9, 15.8, 15.1 | 537, 456, 456 | 356, 347, 342 | 0.76 |
| `flood`, 4 nodes | 36.3, 28.6, 25.8 | 28.5, 24.5, 23.2 | 722, 648, 634 | 546, 516, 517 | 0.80 |
| `evening`, 4 nodes | 60.0, 53.1, 57.1 | 59.2, 51.5, 53.9 | 1,602, 1,532, 1,686 | 1,658, 1,506, 1,557 | 0.97, within the noise |

We did not time `million`, whose profile had only 2 to 5 ns a request in walks.

## Keeping it so

A node counts its walks, and `bench/run` prints the sums. A *needless* walk finds nothing in the way. A *barred* one stops a forbidden wait, or puts off a pre-emption that fell inside a real callback, and then
rests for 16 quanta. `StackWalksTest` suspends the bundled programs and three programs of parallel collections at every poll, and allows no needless walk.
Before the change, its tiny `catloss` made 2,511, `oasis` 88, and the collections from 1,682 to 15,434, since an `Fn`'s `apply` has the name of a `Function`'s.

We also weakened the code on purpose, so that a return cleared the count and an inherited method was no callback. The new cases of `HiddenWaits` and `UnderTheJdk` caught both. At first the corpus's loops did not:
their `int` counter had made them counted loops, which hardly poll, so its older cases of pre-emption under a callback had proved little too. They now count with a `long`.

## What is left

- A callback that the program calls itself, or that is a request's own method, costs one walk in each call that waits or is pre-empted. Before, it cost one at every suspension.
- An exception that leaves a callback costs one walk later.
- A program that was checked before 0.3.0 has no decrements for `Waiting`, and so behaves there as it did.
