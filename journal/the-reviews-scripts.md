# What the review's scripts say after the last fixes

Each of the 124 bugs of the independent review came with a script that shows it. All were run on `e9113150`, six at a time on a busy machine, and 119 saw the right behaviour.

| script | what it said |
| --- | --- |
| [one-large-object-takes-node-after-node](bugs/one-large-object-takes-node-after-node.md) | The bug showed, in one trial of six. It is a known issue again. |
| [moved-object-waits-for-a-dropped-array](bugs/moved-object-waits-for-a-dropped-array.md) | It could not tell, since its time ran out. |
| [lost-leaders-log-renumbers-runs](bugs/lost-leaders-log-renumbers-runs.md) | It can no longer set its scene. |
| [recover-skips-a-run-in-the-backup](bugs/recover-skips-a-run-in-the-backup.md) | Nor can this one. |
| [failed-submit-runs-later](bugs/failed-submit-runs-later.md) | It could not tell, since every submission was accepted. With fewer scripts beside it, on a slightly earlier commit, it saw the right behaviour. |

The entries of the second to fourth say how changed copies of their scripts fared. The review's generator of random programs ran 910 fresh schedules in six modes before the last few fixes, and none failed.

## Copies that follow the renames
Five scripts name files or classes that have moved. Their copies differ only in these words.

| script | was | is |
| --- | --- | --- |
| `saved-on-one-disk-while-founding` | `.blob().sha256()` | `.sha256()` |
| `replay-loses-childs-credit` | `StrandThread` | `ProgramThread` |
| `slow-submission-is-collected`, `refused-submission-blocks-a-run`, `unreadable-index-lets-results-be-collected` | `cluster/src`, `idem-cluster-*.jar` | `runtime/storage/src`, `idem-storage-*.jar` |
