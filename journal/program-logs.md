# Logs from objects and tasks

**Problem.** The check refused `System.out`, so the only way to see inside a model on a cluster was to publish a result. The options below were weighed by
reasoning, and only the chosen ones were built.

## Where the lines go
- *In the shard's state, and so in its checkpoints and the outcome.* Every line would survive whatever the run survives. But a run that is cancelled in an endless loop, or that
  overflows its stack, has no outcome, and those are the runs whose logs are wanted most. A flood would also make checkpoints dearer.
- *At the leader.* One heap would take the traffic of a thousand nodes, and a new leader would have nothing.
- *Chosen: on the node that ran the object, and the next two.* The engine gains one port and one counter for each object. A message's author and number are the same in
  a replay, so the client drops repeats, and sees gaps. The price is that the copies are not confirmed: a node that is lost just after a checkpoint can take along lines that no replay writes again.

## What is dropped
Keeping the first lines is simplest, but a bug in year 731 needs the last. One ring for a node keeps the last, but one chatty object empties it. So the object that holds
most loses its oldest (`LogBook`). A message that is dropped has still been formatted, since `toString` may change state.

## Getting past the check
- `System.out` becomes a constant of Idem's own, a `PrintStream` with no state. It is often on the operand stack of a suspended frame, as in `println(future.get())`.
  Snapshots already keep the constants of any class that a program names by identity, so they needed no change.
- `print` without a line feed would need a buffer for each object, in its checkpoint. Each call is a message instead, and the reader joins them (`LogLines`).
- SLF4J finds its provider with a service loader, and its `Logger` is a class of the program's. `Slf4jBinding` replaces its factory, and generates a logger for the
  very interface in the jar. Both then go through the check.

## Figures
Four nodes with heaps of 1 GiB shared eight cores of a busy machine. Each program used SLF4J, with two arguments in a message.

| program | `submit` | `logs` | lines shown | dropped, by the nodes' count |
| --- | --- | --- | --- | --- |
| 4 objects, 5 million messages each | 14.5 and 12.6 s | 2.4 s | 37,684 and 34,519 | 19,970,409 and 19,968,762 |
| 40,000 objects, 3 each | 3.3 s | 2.7 s | 56,044 | 105,933 |
| none | 3.2 s, as the first run | 1.4 s | 0 | 0 |

So a message costs its object about 2.5 µs. In the second row the count is too high by 41,977, since other nodes still had copies of messages that their own node had dropped.
The warning therefore says "up to". The gaps that are marked among an object's lines are exact.
