# Progress and declared settings

## Progress
A run showed only its count of requests, which says nothing of how much is left. The options were reasoned, and only the last was built.

| option | outcome |
| --- | --- |
| The run shows its furthest object | It needs nothing stored, but is wrong as soon as two objects share the work. |
| A collection's driver reports for all | It would have to wait for its workers, which changes histories and receipts. |
| **Sums of each object's last `done` and `total`** | The driver gives the total once, and each worker counts its own part. A shard's checkpoint keeps the reports, since an object that has finished says no more, and a move would otherwise take its part out of the sums. |

Nothing can read a report, so it needs no place in histories, tapes or keys. A skipped object therefore reports nothing. Each stage of a collection counts alike, so a roll-up's bar reaches a half within seconds, and then slows.

## Settings
A misspelt `--set` added a row that nothing read. `Wiring.setting` declares a key as it reads it, and the stray rows are judged when the wiring ends. Programs that parse the file themselves, as the examples do, name their keys with `Input.declareSettings`.

The warning for other programs first asked the finished wiring whether it had declared any. But a node runs the wiring if the input is in S3, so the client now looks for those two calls in the checked classes.
