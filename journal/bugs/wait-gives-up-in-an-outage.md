# `wait` gave up if an outage had already begun

**Found by.** A tester of the clients.

**How it showed.** `wait --timeout 100` exited with 1 after 3 s, and the cluster was back after 15. An outage just after a run was seen to be over gave exit code 4, which says that it goes on.

**Cause.** It waited through outages only after its first answer. The clients' waits also ended with a `results`, which does not wait.

**Fix.** One `Deadline` counts from the command's start, and the client waits from before it connects. A cluster that turns the client away is still reported at once. The deadline gives 1 for a run that
is known to be over. The JSON of `wait` lists the `files`, so the clients need no second command. A sweep's submissions still fail while the cluster is down, as their page says.

**Test.** `WaitingTest`.

**Cost.** Without `--timeout`, `wait` for a cluster that was never started warns and waits.
