# One rule for exceptions

## The problem

An independent review traced what an exception does in each thread, after one in a sort had failed a large run. The same kind of error had eight effects.

| thrown in | what followed |
| --- | --- |
| the repair of layers | All repair and collection stopped for the term, and nothing was logged. |
| a step of the leader's tick | The leadership was rebuilt at every tick, each time with an entry and without the later steps. |
| placement, the coordinator's trace, spot checks | The run failed. |
| a shard's tracer, cache or tapes | The run failed. Under the program's frames, the error passed for the program's own, and halted an object. |
| the choice of disks for a checkpoint | The run failed. |
| the ledger's trace | The run failed. |
| the cache or the lender, in a host's tick | The timers and the report were skipped, so a lasting error hung the run. |
| the memory guard | Its thread ended, and the runs that it held stayed held. |

A search for the same kind found more. Both scrubbers, the speed probe's samples, the heap's tripwire and the thread that restarts a server's worker ended at their first exception. So did the scans of one disk, and a repeating task whose gap threw.
An `Error` other than a lack of memory vanished in a loop's executor, stopped the ticks of all runs, and left an offloaded future open for ever. Failed rounds of the logs' repair and of the index went unlogged.
An error at the end of a shard's slice left the shard marked as scheduled. No trigger is known for any of these.

## The rule

It is in [the manual](../docs/internals/runs.md#exceptions). `errors/Errors` logs and counts, `errors/Tries` counts tries, and `MachineErrors.isFinal` lists what fails a run at once.

## Choices

All of these are reasoning, checked by planted errors. None was timed against its alternative, and nor were the guards themselves, which add no work to a request.

- **Replace the host, not one shard.** An error may leave the pools, the relay or the cache of a host half changed, and the host that has run out of memory was already replaced whole.
  So one path serves errors in shards, ticks and packets. It costs the replay of the node's other shards.
- **The next host takes no advice.** Catching around each call of the cache was rejected: a held task or an open lookup would be left behind, and the run would hang. The successor has no cache, and lends and borrows nothing.
  A plan that needs tapes then gives way to the whole one. Tracers, tape recorders and the lender's timers can simply stop, and do.
- **Hosts count their own tries,** so an election does not reset them. A coordinator's tries are the leader's.
- **Progress is two commits.** A restored shard may take a checkpoint before it runs, and then meet the same error. With one commit as progress, such a run could go round for ever.
- **The engine's audits are final.** An `InternalError` without a cause says that words were lost or that counts disagree. The last checkpoint may have the same flaw, so trying again could hide it.
- **A spot check's disagreement is reported until the run stops.** It was sent once, so a coordinator that was rebuilt, or an election, could lose it.
- **Placement falls back to dealing in turn,** not to `Placer.deal` as the review proposed, since that shares its search with what may have thrown. A new rebalancer is tried in each epoch, so one error does not cost a long run its balance.
- **A leader's step that throws is skipped, and the leadership is still rebuilt.** Skipping alone could leave a flag set, and a duty stuck in silence. The gap between rebuilds doubles, so a lasting error costs about ten entries in its first quarter of an hour.
- **The repairer is not rebuilt.** That would forget the scans and the ages of orphans, so a lasting error in one part would stop all collection. Each part of a round, and each blob, is guarded instead.
- **The simulators count each error that Idem outlives as a violation,** unless a model or a test threw it. Otherwise the rule would hide from them the very bugs that they had found by a failed run.

## What it does not cover

- A lasting error in a step of the leader's that runs need, such as the list of members, stalls them, with a counted line in the log. It fails no run, since the step belongs to none.
- A coordinator's proposal that fails later, in the leader's futures, is made again without end, and is not logged. Its failure can't be told from that of a busy or deposed leader.
- A `RuntimeException` from the engine's own sending or futures, under the program's frames, still passes for the program's. Only advice is kept from that.

## Tests

`Plants` makes a method throw once or for ever. `ThrowingAdviceTest`, `ThrowingCachesTest` and `ThrowingDutiesTest` require the reference's bytes either way. `TryingAgainTest` requires them after one error, and the cause after a lasting one.
A first version of the test of repair passed without the fix: its error came in a round, which was always begun again. It must come as a copy ends.
`ThrowingGuardTest` does the same for the memory guard, and `RepeatingTaskTest` for the loops.
