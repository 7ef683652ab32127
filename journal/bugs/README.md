# Bugs
Each entry says how a bug showed, what caused it, how it was fixed and which test shows it. The manual lists [those that are still open](../../docs/known-issues.md).
- [a-backup-copy-drives-the-original](a-backup-copy-drives-the-original.md): `cluster up` and `down` on a copy of a running cluster drove the original.
- [a-brief-error-uses-all-three-tries](a-brief-error-uses-all-three-tries.md): An error that lasted a second used all three tries.
- [a-call-lost-in-a-reset-waits-a-second](a-call-lost-in-a-reset-waits-a-second.md): A call that a reset had lost waited a second.
- [a-changed-value-disputes-nothing](a-changed-value-disputes-nothing.md): A value that had changed disputed no result.
- [a-client-gets-anothers-listing](a-client-gets-anothers-listing.md): A client was given a listing of S3 from before it had asked.
- [a-crowd-of-joins-lets-nobody-join](a-crowd-of-joins-lets-nobody-join.md): A crowd of joins let nobody join.
- [a-dispute-is-forgotten](a-dispute-is-forgotten.md): A recovery and the archive forgot that a run was disputed.
- [a-fault-gathers-the-run](a-fault-gathers-the-run.md): The stall of a fault made a busy run gather on one node.
- [a-log-of-large-entries-is-never-trimmed](a-log-of-large-entries-is-never-trimmed.md): A log of few large entries was never trimmed.
- [a-majority-waits-for-one-dead-voter](a-majority-waits-for-one-dead-voter.md): A majority with sound disks waited for one dead voter.
- [a-new-leader-obeys-a-stale-verdict](a-new-leader-obeys-a-stale-verdict.md): A new leader obeyed a stale verdict, and told its client nothing.
- [a-pair-stays-on-a-sick-corner](a-pair-stays-on-a-sick-corner.md): A pair of nodes stayed on a path through a sick one.
- [a-pause-fails-runs-that-share-a-node](a-pause-fails-runs-that-share-a-node.md): A pause failed runs that shared a node.
- [a-pause-fills-the-disks-for-good](a-pause-fills-the-disks-for-good.md): The copies that were made while one node was paused filled the other disks.
- [a-replayed-publisher-loses-its-failover](a-replayed-publisher-loses-its-failover.md): The trace no longer named a lost publisher's node.
- [a-roll-call-holds-up-a-crowd](a-roll-call-holds-up-a-crowd.md): After a power cut, the leader shook hands with every node.
- [a-thread-for-each-offloaded-task](a-thread-for-each-offloaded-task.md): A thread for each offloaded task held nodes up on a busy machine.
- [abandoned-history-is-elected-after-a-recovery](abandoned-history-is-elected-after-a-recovery.md): A disk of an abandoned history was elected, and denied a saved run.
- [absent-nodes-shards-fill-a-survivor](absent-nodes-shards-fill-a-survivor.md): The shards of absent nodes filled the nodes that were up.
- [archive-keeps-other-bytes-and-the-rule-deletes-the-run](archive-keeps-other-bytes-and-the-rule-deletes-the-run.md): A run counted as archived, though the archive had other bytes.
- [archive-stops-at-a-run-that-was-deleted-meanwhile](archive-stops-at-a-run-that-was-deleted-meanwhile.md): `archive` stopped at a run that the rule had just deleted.
- [archived-run-with-a-spaced-set-fails-verify](archived-run-with-a-spaced-set-fails-verify.md): An archived run failed `verify` if a key of `--set` had a space around it.
- [archiving-packed-results-fetches-a-pack-for-each](archiving-packed-results-fetches-a-pack-for-each.md): Archiving small results fetched a whole pack for each.
- [asking-for-loans-starves-a-task](asking-for-loans-starves-a-task.md): A shard that had nothing to lend was asked so often that its task never ran.
- [backup-copied-over-a-folder](backup-copied-over-a-folder.md): A backup that was copied over a newer data folder left a node that could not join, or a seat that could not log.
- [begun-runs-fill-the-ledger](begun-runs-fill-the-ledger.md): Runs that have begun fill the ledger together, and none can end.
- [bit-sets-ignore-the-memory-setting](bit-sets-ignore-the-memory-setting.md): Rows with bit sets ignored `withMemory`.
- [borrowed-tasks-fill-a-heap-and-fail-the-run](borrowed-tasks-fill-a-heap-and-fail-the-run.md): Borrowed tasks filled a heap, and failed their run.
- [broken-link-and-restart-of-three](broken-link-and-restart-of-three.md): One cut link, and a restart of its ends, stopped three nodes.
- [broken-link-stops-the-founding](broken-link-stops-the-founding.md): One broken link kept a new cluster from beginning.
- [burst-of-tasks-is-lent-unevenly](burst-of-tasks-is-lent-unevenly.md): A short burst of tasks is lent unevenly.
- [busy-shards-are-put-together](busy-shards-are-put-together.md): The placer took joining two busy shards for a gain.
- [busy-voters-are-treated-as-broken](busy-voters-are-treated-as-broken.md): Busy voters were treated as broken.
- [callback-ignores-credit](callback-ignores-credit.md): Requests piled up where their sender could not be held back.
- [calls-to-a-halted-object-fill-the-heap](calls-to-a-halted-object-fill-the-heap.md): The futures of calls to a halted object filled the heap.
- [captured-state-in-collections](captured-state-in-collections.md): A function that changed what it captured, or a shared element, gave a wrong total.
- [captured-tree-map-is-refused](captured-tree-map-is-refused.md): A function that captured a `TreeMap` was refused.
- [caught-exception-in-a-constant](caught-exception-in-a-constant.md): A constant that holds a caught exception failed every run on a cluster.
- [chain-of-several-homes-is-forgotten-slowly](chain-of-several-homes-is-forgotten-slowly.md): A chain of large values with several homes was forgotten at one value a commit.
- [charset-without-a-name](charset-without-a-name.md): A reader for some charsets could be saved, and never restored.
- [check-accepts-what-cannot-travel](check-accepts-what-cannot-travel.md): The check accepted two values that no executor can send.
- [check-accepts-what-fails-later](check-accepts-what-fails-later.md): The check accepts some programs that then fail.
- [check-calls-a-constant-map](check-calls-a-constant-map.md): The check called a constant map's methods, and blamed an initializer.
- [checkpoint-age-shows-zero](checkpoint-age-shows-zero.md): A checkpoint's age showed as 0 while no node with shards answered.
- [checkpoint-copies-shared-records](checkpoint-copies-shared-records.md): A checkpoint copied a shared list for each holder.
- [checkpoint-lost-under-churn](checkpoint-lost-under-churn.md): A checkpoint that loses all of its holders costs only time.
- [checkpoint-of-idle-holders-of-a-shared-value-is-unreadable](checkpoint-of-idle-holders-of-a-shared-value-is-unreadable.md): A checkpoint of many idle objects that kept a shared value could not be read.
- [checkpoint-of-one-large-task-fails-a-run](checkpoint-of-one-large-task-fails-a-run.md): The checkpoint of one brief, large task failed its run.
- [checkpoint-over-2-gib](checkpoint-over-2-gib.md): A shard with over 2 GiB of new state failed its run.
- [child-waits-only-on-cluster](child-waits-only-on-cluster.md): A child was left waiting only on a cluster.
- [chunks-with-one-hash](chunks-with-one-hash.md): Two arrays with one XXH3 hash became one array.
- [churn-outruns-checkpoints](churn-outruns-checkpoints.md): Machines that went one at a time took a run's committed checkpoint.
- [class-path-unlike-java](class-path-unlike-java.md): A jar's Class-Path was followed otherwise than by Java.
- [client-misses-the-leader-of-a-large-cluster](client-misses-the-leader-of-a-large-cluster.md): `status` said at random that a large cluster had no leader.
- [client-prints-a-trace-as-it-closes](client-prints-a-trace-as-it-closes.md): A client could print a stack trace as it closed.
- [closed-voter-floods-its-log](closed-voter-floods-its-log.md): A restored voter that stayed closed flooded its log.
- [cluster-runs-unchecked-program](cluster-runs-unchecked-program.md): The nodes ran a program that nobody checked.
- [cluster-set-leaves-no-mark](cluster-set-leaves-no-mark.md): A restore silently undid `cluster set --confirm true`.
- [code-compiled-before-the-flags](code-compiled-before-the-flags.md): Code that was compiled before Idem was loaded kept its faults.
- [collections-guess-what-is-shared](collections-guess-what-is-shared.md): The collections guessed what was shared, which failed sound programs and let wrong ones pass.
- [collections-miss-some-changes](collections-miss-some-changes.md): The collections missed three kinds of change to something shared.
- [collections-on-small-heaps](collections-on-small-heaps.md): A pipeline's workers take more than its memory.
- [collector-parts-compare-as-the-same](collector-parts-compare-as-the-same.md): == on the parts of collectors, and on two of a formatter's queries.
- [column-names-lose-their-signs](column-names-lose-their-signs.md): A column's name lost its sign, and pandas's periods were numbers.
- [commit-too-large-for-the-log](commit-too-large-for-the-log.md): A commit that was too large for the log.
- [commons-math-resamples-otherwise](commons-math-resamples-otherwise.md): Commons Math resampled otherwise than in plain Java.
- [constructors-escape-static-state](constructors-escape-static-state.md): A hand-made constructor could change a constant that all objects share.
- [copies-destroyed-between-check-and-commit](copies-destroyed-between-check-and-commit.md): Copies can be destroyed between the leader's check and the commit.
- [copy-keeps-the-seat-of-a-pair](copy-keeps-the-seat-of-a-pair.md): A copy keeps the seat of a pair.
- [copy-of-a-numbered-part-is-counted-twice](copy-of-a-numbered-part-is-counted-twice.md): A copy of a numbered part was counted twice.
- [counted-loops-are-never-paused](counted-loops-are-never-paused.md): A nested loop was not paused for minutes.
- [csv-changes-released-programs](csv-changes-released-programs.md): Programs for 0.1.0 may read a CSV file otherwise since 0.2.0.
- [csv-data-row-becomes-the-header](csv-data-row-becomes-the-header.md): A row of data was taken for a CSV file's header.
- [csv-decimal-mark-from-other-columns](csv-decimal-mark-from-other-columns.md): A code in another column made 250.000 a thousand times too small.
- [csv-misreads-silently](csv-misreads-silently.md): `Csv` misread text that is not UTF-8, and dropped the rest of a damaged gzip file.
- [csv-quote-in-header-drops-decimals](csv-quote-in-header-drops-decimals.md): With a quote in a column's name, 1,5 was read as 1.
- [csv-refuses-thousands-in-a-comma-file](csv-refuses-thousands-in-a-comma-file.md): A file with commas and `"250,000"` was refused.
- [csv-refuses-what-tablewriter-wrote](csv-refuses-what-tablewriter-wrote.md): A file of one column that `TableWriter` wrote was refused.
- [csv-sep-line-is-not-obeyed](csv-sep-line-is-not-obeyed.md): `sep=;` was passed over, so 250.000 was read as 250.
- [csv-thousands-between-commas](csv-thousands-between-commas.md): A point for thousands between commas is read as a decimal point.
- [currency-symbol-race](currency-symbol-race.md): Two objects that formatted money at once could get "null" for the symbol.
- [cut-csv-or-missing-file](cut-csv-or-missing-file.md): A cut CSV file, a missing part and a row of totals are read as sound.
- [cut-index-is-rewritten-for-ever](cut-index-is-rewritten-for-ever.md): An index that had been cut short was rewritten for ever.
- [cyclic-deep-to-string-fails-the-run](cyclic-deep-to-string-fails-the-run.md): The text of two arrays that held each other failed the run.
- [damaged-index-goes-unreported](damaged-index-goes-unreported.md): `results --data` and `recover` said nothing of a damaged index.
- [damaged-parquet-reads-as-other-values](damaged-parquet-reads-as-other-values.md): A changed bit in a Parquet file could be read as other values.
- [dashboard-and-client-give-stale-answers](dashboard-and-client-give-stale-answers.md): The dashboard and the Java client answered as if all were well beside such a disk.
- [dashboard-calls-unconfirmed-results-saved](dashboard-calls-unconfirmed-results-saved.md): The dashboard listed unconfirmed results with no mark.
- [dashboard-shows-another-runs-receipt](dashboard-shows-another-runs-receipt.md): A dashboard that stayed open showed one run with another run's receipt.
- [data-folders-readable-by-all](data-folders-readable-by-all.md): Every user of a machine could read the results, programs and state.
- [dead-arrays-fill-the-heap](dead-arrays-fill-the-heap.md): A paged state kept its dead arrays.
- [dead-children-fill-the-references-heap](dead-children-fill-the-references-heap.md): Children that nobody held filled the reference's heap.
- [dead-childrens-state-fills-the-heap](dead-childrens-state-fills-the-heap.md): Children that had been let go filled the heap.
- [dead-spare-blocks-new-seats](dead-spare-blocks-new-seats.md): A spare that died while it opened its seat blocked all other replacements.
- [deadlocked-run-outlasts-steady-faults](deadlocked-run-outlasts-steady-faults.md): A deadlocked run did not end while it kept losing nodes.
- [deep-operand-stack-fails-on-a-cluster](deep-operand-stack-fails-on-a-cluster.md): The check accepted code that no node could load.
- [deep-overload-evicts-a-healthy-node](deep-overload-evicts-a-healthy-node.md): An overload that delayed answers by over 12 s evicted healthy nodes.
- [deep-value-report-differs](deep-value-report-differs.md): A cyclic value was reported with a line on a cluster, and without one on the reference.
- [default-method-opens-the-jdk](default-method-opens-the-jdk.md): A default method gave a program the JDK's forbidden methods.
- [delete-frees-nothing-on-a-full-disk](delete-frees-nothing-on-a-full-disk.md): On a full disk with a large index, `delete` freed nothing.
- [deleted-data-stays-on-disk](deleted-data-stays-on-disk.md): Parts of a deleted run stay on a disk.
- [deleting-a-run-puts-every-node-in-a-restart-loop](deleting-a-run-puts-every-node-in-a-restart-loop.md): Deleting any run filled every node's heap.
- [deleting-or-holding-a-run-makes-sound-disks-seem-hung](deleting-or-holding-a-run-makes-sound-disks-seem-hung.md): A hold or a deletion made sound disks seem hung.
- [deleting-runs-never-frees-a-full-disk](deleting-runs-never-frees-a-full-disk.md): Deleting runs never freed a disk that was full to the last byte.
- [denying-disks-stop-saves](denying-disks-stop-saves.md): Two disks that denied their blobs stopped all saves, though three voters were sound.
- [detached-run-hides-what-threw](detached-run-hides-what-threw.md): No command said what had thrown in a run that was not waited for.
- [dismissal-becomes-the-programs-exception](dismissal-becomes-the-programs-exception.md): A dismissal or a lack of memory became the program's own exception.
- [disputed-result-holds-up-every-drain](disputed-result-holds-up-every-drain.md): A result that no recovery could add held up every drain, and all collection, for good.
- [drain-returns-with-one-copy](drain-returns-with-one-copy.md): A drain ended with one copy on the nodes that stay, if another was down.
- [drained-node-and-bad-disk-stop-saves](drained-node-and-bad-disk-stop-saves.md): With one of three nodes drained, an unwritable disk stopped all saves in silence.
- [drained-zone-keeps-half-the-voters](drained-zone-keeps-half-the-voters.md): A drained zone keeps two of four voters.
- [draws-lag-behind-a-snapshot](draws-lag-behind-a-snapshot.md): A seat that was taking in a snapshot could pass for one of another history.
- [dropped-log-count-too-high](dropped-log-count-too-high.md): The count of dropped log messages can exceed those that are missing.
- [dropped-voter-cannot-stand-in](dropped-voter-cannot-stand-in.md): A voter that was dropped can't stand in for one that dies.
- [empty-seat-never-votes](empty-seat-never-votes.md): A new seat with an empty log refused every candidate.
- [endless-recursion-fills-the-heap](endless-recursion-fills-the-heap.md): An endless recursion fills the heap before the stack.
- [endless-wiring-on-s3-input-blocks-other-submissions](endless-wiring-on-s3-input-blocks-other-submissions.md): With input in S3, an endless wiring held up other submissions for half an hour.
- [equal-deferreds-become-one](equal-deferreds-become-one.md): Two Deferreds of equal values became one.
- [excel-title-is-refused-once-a-field-is-empty](excel-title-is-refused-once-a-field-is-empty.md): A title of one cell was refused once a row had only one field.
- [expired-minio-keys-still-fail-a-run](expired-minio-keys-still-fail-a-run.md): Expired keys still failed a run on MinIO.
- [expired-s3-keys-fail-a-run](expired-s3-keys-fail-a-run.md): Temporary keys that expired failed a run for good.
- [failed-add-leaves-its-address](failed-add-leaves-its-address.md): A failed `cluster add` left its address on the roll, and killed the nodes that had started.
- [failed-download-is-never-tried-again](failed-download-is-never-tried-again.md): After one outage, `submit --out` never asked again for results whose listed holders were down.
- [failed-initializer-disables-the-node](failed-initializer-disables-the-node.md): An overflow in one of the JDK's initializers failed all later runs.
- [failed-run-leaves-frames-on-the-worker](failed-run-leaves-frames-on-the-worker.md): A run that failed while it was being suspended left its frames on the worker.
- [failed-run-shown-as-finished](failed-run-shown-as-finished.md): A run that failed was listed as `finished`.
- [failed-submit-runs-later](failed-submit-runs-later.md): A `submit` that exited with 1, and named no run, was run all the same.
- [failure-report-shows-other-frames](failure-report-shows-other-frames.md): A report showed frames that were not the exception's.
- [fallback-names-a-lost-chunk](fallback-names-a-lost-chunk.md): A run that had lost a chunk of an open result went back to its fallback for ever.
- [false-alarm-silences-a-node](false-alarm-silences-a-node.md): A node that had raised a false alarm raised no other.
- [false-stall-runs-a-sound-run-out-of-memory](false-stall-runs-a-sound-run-out-of-memory.md): A stall that was none ran a sound run out of memory.
- [faults-put-off-the-end](faults-put-off-the-end.md): Steady faults kept a run from ending after its last result.
- [fetch-across-restarts-calls-results-gone](fetch-across-restarts-calls-results-gone.md): Across two restarts, `results` said that saved results had no intact copy.
- [finished-run-is-not-computed-again](finished-run-is-not-computed-again.md): A restored run computed nothing again if a voter's log had it as finished.
- [first-try-of-a-deleted-run-returns](first-try-of-a-deleted-run-returns.md): An uncommitted submission escapes its run's tombstone.
- [flat-map-output-must-fit-in-one-task](flat-map-output-must-fit-in-one-task.md): What a `flatMap` made in one task had to fit in a heap.
- [float-column-is-rounded-twice](float-column-is-rounded-twice.md): A float was rounded twice.
- [forgotten-run-is-called-deleted](forgotten-run-is-called-deleted.md): A forgotten run is called deleted, if another with its number was.
- [forgotten-run-saves-into-the-next](forgotten-run-saves-into-the-next.md): A forgotten run saved its results into the next run with its number.
- [format-1-takeover-stops-the-cluster](format-1-takeover-stops-the-cluster.md): An early folder of format 1 was taken over, though its log could not be read.
- [forwarded-calls-to-a-halted-object-fill-the-heap](forwarded-calls-to-a-halted-object-fill-the-heap.md): Calls that a front handed on to a halted object filled the heap.
- [forwarded-futures-stall-checkpoint](forwarded-futures-stall-checkpoint.md): A chain of forwarded futures made a checkpoint take minutes.
- [forwarded-tasks-fill-the-heap](forwarded-tasks-fill-the-heap.md): Results piled up behind the first of a thousand tasks.
- [found-left-on-begins-a-second-cluster](found-left-on-begins-a-second-cluster.md): `--found` that was left on began a second cluster.
- [founder-that-missed-the-start-counts-as-lost](founder-that-missed-the-start-counts-as-lost.md): A founder that missed the first election counts as lost.
- [full-cache-is-silent](full-cache-is-silent.md): A full disk cost a what-if its reuse, and only a node's log said so.
- [full-disk-cannot-be-removed-after-a-hold](full-disk-cannot-be-removed-after-a-hold.md): A node with a full disk could not be removed after a hold.
- [full-disk-cannot-join-a-later-era](full-disk-cannot-join-a-later-era.md): A full disk could not write its mark after a recovery.
- [full-disk-is-blamed-on-the-caller](full-disk-is-blamed-on-the-caller.md): A full disk under `--out` was reported as bad usage.
- [full-disk-keeps-a-node-down](full-disk-keeps-a-node-down.md): A node that met a full disk as it started exited with 2, and was never started again.
- [full-disk-keeps-the-index-of-deleted-runs](full-disk-keeps-the-index-of-deleted-runs.md): A full disk kept the index of deleted runs.
- [full-disk-starves-repair](full-disk-starves-repair.md): One full disk starved the repair of the others.
- [full-heap-ends-a-timer](full-heap-ends-a-timer.md): A moment without memory could end a node's periodic work for good.
- [full-heap-spoils-a-class](full-heap-spoils-a-class.md): A class that was first used on a full heap stopped a node for good.
- [full-heap-taken-for-a-lost-checkpoint](full-heap-taken-for-a-lost-checkpoint.md): A fetch that ran out of memory was taken for a lost checkpoint.
- [full-out-folder-destroys-saved-results](full-out-folder-destroys-saved-results.md): With `--out` full, `idem run` deleted the only copies of the other results.
- [full-voter-is-sent-a-snapshot-again-and-again](full-voter-is-sent-a-snapshot-again-and-again.md): A voter with a full disk was sent a snapshot again and again.
- [full-voter-keeps-a-dead-voter](full-voter-keeps-a-dead-voter.md): Beside a full voter, a dead one was never dropped.
- [gate-shortcut-is-unproved](gate-shortcut-is-unproved.md): Three rules about one history had no test.
- [gathered-ring-is-spread-again](gathered-ring-is-spread-again.md): A ring that has been gathered is spread again.
- [gossip-dials-out-of-turn](gossip-dials-out-of-turn.md): Gossip opened a second connection after a reset.
- [graceful-restart-fails-a-large-run](graceful-restart-fails-a-large-run.md): A SIGTERM or a drain failed a run that a kill only delayed.
- [greedy-run-stays-queued](greedy-run-stays-queued.md): A run that fits no heap stays queued beside a large one.
- [grown-cluster-unreachable-without-founder](grown-cluster-unreachable-without-founder.md): No command reached a grown cluster whose founder was down (open in part).
- [growth-is-noted-too-late](growth-is-noted-too-late.md): A group that had only just grown could be revived by two old disks.
- [growth-mark-has-a-window](growth-mark-has-a-window.md): Two disks from just before a fourth voter was proposed revived the three.
- [gzip-cut-between-members](gzip-cut-between-members.md): A gzip file that was cut between two members was read as whole.
- [half-done-tasks-fail-a-run](half-done-tasks-fail-a-run.md): Tasks that a checkpoint had half done filled the heap again.
- [half-done-tasks-overflow-the-restore](half-done-tasks-overflow-the-restore.md): Half-done tasks fill a smaller heap before they can be dropped.
- [handler-guard-names-a-hidden-class](handler-guard-names-a-hidden-class.md): A multi-catch crashed only the reference.
- [hashmap-subclass-gains-callbacks](hashmap-subclass-gains-callbacks.md): A subclass of HashMap had callbacks that the check did not know.
- [hashmap-subclass-sequenced-views](hashmap-subclass-sequenced-views.md): A HashMap subclass's own `sequencedKeySet` became its `keySet`.
- [header-again-in-another-spelling-is-a-row](header-again-in-another-spelling-is-a-row.md): A second header in another spelling was read as a row.
- [header-again-with-another-unread-column-is-a-row](header-again-with-another-unread-column-is-a-row.md): After `cat`, a second header was a row if one of its names differed.
- [healthy-nodes-quit-at-start](healthy-nodes-quit-at-start.md): Healthy nodes exited because a stranger had a founder's address.
- [hidden-copies-are-read-as-rows](hidden-copies-are-read-as-rows.md): Hidden copies and doubled parts were read as rows.
- [hold-on-disks-never-upgraded-loses-to-a-tombstone](hold-on-disks-never-upgraded-loses-to-a-tombstone.md): A disk that comes straight from version 0.2.0 drops a held run.
- [hold-released-before-the-upgrade-revives-a-run](hold-released-before-the-upgrade-revives-a-run.md): A run that version 0.2.0 held, released and deleted comes back held.
- [huge-string-breaks-a-paged-checkpoint](huge-string-breaks-a-paged-checkpoint.md): A page's block could not grow past 1 GiB.
- [hung-blob-syncs-go-unseen](hung-blob-syncs-go-unseen.md): A node whose syncs of blobs hung was shown as sound.
- [idle-archive-asks-for-all-runs-once-per-run](idle-archive-asks-for-all-runs-once-per-run.md): An `idem archive` with nothing to add asked for all runs, once for each run.
- [index-bit-brings-a-deleted-run-back](index-bit-brings-a-deleted-run-back.md): One wrong bit in an index brought a deleted run back.
- [index-cut-between-records-looks-whole](index-cut-between-records-looks-whole.md): An index that was cut between two records looked whole.
- [input-from-fails-with-many-results](input-from-fails-with-many-results.md): A wiring that opened very many files timed out.
- [input-is-not-the-one-that-was-meant](input-is-not-the-one-that-was-meant.md): A run could get an input that its submitter had not meant.
- [input-names-follow-the-locale](input-names-follow-the-locale.md): The client's locale changed the names of input files.
- [int-and-long-keys-join-nothing](int-and-long-keys-join-nothing.md): A join of an `int` key with a `long` key matched nothing.
- [interrupt-is-ignored-by-a-transfer](interrupt-is-ignored-by-a-transfer.md): An interrupted wait hung on a silent server behind `--out`.
- [interrupt-leaves-half-a-result](interrupt-leaves-half-a-result.md): Ctrl-C or a kill left part of a result under its own name.
- [interrupted-fetch-goes-on-writing-files](interrupted-fetch-goes-on-writing-files.md): An interrupted wait for a finished run went on downloading.
- [interrupted-recover-opens-a-restored-cluster](interrupted-recover-opens-a-restored-cluster.md): An interrupted `recover` left a restored cluster serving its older state.
- [interrupted-wait-locks-its-out-folder-for-good](interrupted-wait-locks-its-out-folder-for-good.md): A wait that was interrupted in an outage left its large result locked.
- [java-input-from-drops-earlier-runs](java-input-from-drops-earlier-runs.md): The Java client's `inputFrom` dropped the runs of its earlier calls.
- [jdk-blank-array-may-lose-stores](jdk-blank-array-may-lose-stores.md): A loop lost its stores beside a sine, or the text of a zero.
- [jdk-call-keeps-the-only-thread](jdk-call-keeps-the-only-thread.md): A method of the JDK kept a node's only thread from other runs.
- [jdk-singletons-copied](jdk-singletons-copied.md): A copy of a pattern or a date formatter gave other answers.
- [jdk-supertype-called-missing](jdk-supertype-called-missing.md): A class of the JDK was said to be missing from the jar.
- [jit-clones-without-the-fields](jit-clones-without-the-fields.md): A clone had garbage in its fields.
- [jit-compresses-the-sign-bit-wrongly](jit-compresses-the-sign-bit-wrongly.md): `Long.compress` of a constant saved wrong bytes.
- [jit-crashes-on-a-long-index](jit-crashes-on-a-long-index.md): A check of a long index in a loop crashed the JVM.
- [jit-ends-a-loop-that-starts-past-its-bound](jit-ends-a-loop-that-starts-past-its-bound.md): A loop that counted down from -9 divided by zero.
- [jit-faults-not-tried](jit-faults-not-tried.md): Nothing checked that all nodes had `IDEM_C2=off`.
- [jit-folds-a-range-test-wrongly](jit-folds-a-range-test-wrongly.md): A test against two bounds saved wrong bytes.
- [jit-joins-the-wrong-strings](jit-joins-the-wrong-strings.md): Two chains of appends saved the wrong text.
- [jit-loses-a-store-beside-an-allocation](jit-loses-a-store-beside-an-allocation.md): A loop lost its stores if it made an object that it never read.
- [jit-loses-stores-beside-an-empty-text](jit-loses-stores-beside-an-empty-text.md): A loop lost its stores beside an empty array of the JDK's.
- [jit-merges-two-comparisons](jit-merges-two-comparisons.md): A signed and an unsigned test of one pair were merged.
- [jit-misses-a-counters-wrap](jit-misses-a-counters-wrap.md): A masked loop counter lost its mask.
- [jit-reads-a-copy-wrongly](jit-reads-a-copy-wrongly.md): A fresh copy of an array showed a later store.
- [jit-reads-an-array-after-it-has-changed](jit-reads-an-array-after-it-has-changed.md): A hash, a comparison or a copy of an array saw a later store.
- [jit-restores-a-copy-wrongly](jit-restores-a-copy-wrongly.md): A copy of an array took on a later change of its original.
- [jit-rotates-by-the-wrong-distance](jit-rotates-by-the-wrong-distance.md): A loop that rotated a long by its counter saved wrong bytes.
- [jit-takes-the-wrong-rare-branch](jit-takes-the-wrong-rare-branch.md): A mark of 0 passed the test for 16 or more.
- [json-missing-for-bad-usage](json-missing-for-bad-usage.md): `--json` printed nothing for a bad option.
- [json-reads-rating-a-minus-as-a](json-reads-rating-a-minus-as-a.md): JSON took the rating "A-" for `A`.
- [judges-that-share-c2](judges-that-share-c2.md): Three judges shared the compiler whose work they judged.
- [jvm-stdout-stops-the-node](jvm-stdout-stops-the-node.md): A node did not start if the JVM printed to standard output.
- [kept-children-go-one-level-a-commit](kept-children-go-one-level-a-commit.md): Chains of children were collected at one level a commit.
- [kept-runs-keep-a-core-of-every-node-busy](kept-runs-keep-a-core-of-every-node-busy.md): With 10,000 kept runs, every node spent a core on adding up its cache.
- [kernel-copies-static-state-early](kernel-copies-static-state-early.md): A kernel copied static state that its loop never used.
- [kernel-skips-an-inner-loops-last-test](kernel-skips-an-inner-loops-last-test.md): A vectorized loop ran on where an inner loop should have thrown.
- [kernel-sums-a-boolean](kernel-sums-a-boolean.md): A loop that set a flag only in its last iteration failed to compile.
- [kernel-takes-hold-of-a-null](kernel-takes-hold-of-a-null.md): A kernel threw for a branch that no iteration took.
- [key-answers-for-other-input-after-a-deletion](key-answers-for-other-input-after-a-deletion.md): After a deletion, a key answered for another input.
- [key-ignores-audit](key-ignores-audit.md): `submit --key --audit` took a run that had no tapes.
- [key-refuses-settings-in-another-order](key-refuses-settings-in-another-order.md): A retry with the same settings in another order was refused.
- [key-retry-fails-once-its-input-run-is-deleted](key-retry-fails-once-its-input-run-is-deleted.md): A retry with a key was refused once the run of its `--input-from` had been deleted.
- [key-retry-needs-a-twin-node](key-retry-needs-a-twin-node.md): A retry with a key was refused for what only a new run needs.
- [key-retry-with-set-after-a-deletion](key-retry-with-set-after-a-deletion.md): A retry is refused if `--set` changes a deleted run's settings.
- [key-starts-a-second-run-beside-a-forgotten-one](key-starts-a-second-run-beside-a-forgotten-one.md): A key started a second run while a live disk knew the first.
- [key-starts-a-second-run-beside-a-replaced-disk](key-starts-a-second-run-beside-a-replaced-disk.md): A key started a second run once the disk that knew the first had failed to mount.
- [key-takes-another-program-after-an-upgrade](key-takes-another-program-after-an-upgrade.md): After an upgrade, a key gave a changed program the old program's results.
- [key-takes-one-program-for-another](key-takes-one-program-for-another.md): `--key` took one of a jar's programs for another.
- [killed-clients-upload-blocks-a-run](killed-clients-upload-blocks-a-run.md): Each restart made garbage young again.
- [lagging-voter-refuses-new-seats](lagging-voter-refuses-new-seats.md): A voter that had missed a change of seats refused the new ones.
- [lagging-voter-surveys-old-seats](lagging-voter-surveys-old-seats.md): After a power cut, a voter that had missed a change of seats never reopened.
- [large-task-holds-its-shard](large-task-holds-its-shard.md): One task with a large argument stopped every object of its shard.
- [large-value-before-the-first-view](large-value-before-the-first-view.md): A large value that came before a host's first view threw.
- [large-value-never-arrives](large-value-never-arrives.md): A large value that held a future was sent again in every epoch.
- [last-node-after-a-power-cut-is-presumed-lost](last-node-after-a-power-cut-is-presumed-lost.md): After a power cut, the last node to start lost its shards without a verdict.
- [last-removal-waits-for-dead-nodes](last-removal-waits-for-dead-nodes.md): A drain waited for dead nodes without naming them.
- [last-result-of-a-restored-run-is-left-out](last-result-of-a-restored-run-is-left-out.md): A result of the last second was dropped if its restored run was cancelled or failed.
- [last-seed-runs-nothing](last-seed-runs-nothing.md): `idem simulate` reported success for schedules that it had not run.
- [late-retry-reruns-a-deleted-run](late-retry-reruns-a-deleted-run.md): A submission that is sent again very late runs a deleted run again.
- [latecomer-is-fenced-but-never-joins](latecomer-is-fenced-but-never-joins.md): A node that was told of a recovery never joined.
- [later-era-disk-stops-a-restored-cluster](later-era-disk-stops-a-restored-cluster.md): A disk of a later era stopped a restored cluster (open in part).
- [latest-deletion-needs-a-sound-index](latest-deletion-needs-a-sound-index.md): A recovery undid the latest deletion if every index was damaged.
- [leader-whose-log-blocks-stays](leader-whose-log-blocks-stays.md): A leader whose log blocked stopped the cluster.
- [leader-whose-syncs-hang-stays](leader-whose-syncs-hang-stays.md): A leader whose syncs hung kept its office.
- [leads-of-a-tester-of-tables](leads-of-a-tester-of-tables.md): Smaller finds in tables and commands.
- [lease-from-before-the-first-mark-is-dropped](lease-from-before-the-first-mark-is-dropped.md): A lease from just before a disk's first mark did not count.
- [lease-opens-a-seat-of-another-history](lease-opens-a-seat-of-another-history.md): A lease opened a seat whose disk was of another history.
- [ledger-within-its-limit-stops-the-cluster](ledger-within-its-limit-stops-the-cluster.md): A snapshot of a ledger within its limit ran every voter out of memory.
- [leftovers-of-killed-commands](leftovers-of-killed-commands.md): Killed commands leave a folder or addresses behind.
- [lending-test-rewards-a-slow-calm-run](lending-test-rewards-a-slow-calm-run.md): A test of lending rewarded a slow run without faults.
- [library-declares-an-absent-type](library-declares-an-absent-type.md): A library was rejected for a type that it only declares.
- [limits-of-the-roles](limits-of-the-roles.md): Limits of the roles that exceed none.
- [load-estimates-drift](load-estimates-drift.md): Very noisy loads drove the estimates of what shards need beyond all bounds.
- [loading-beside-a-large-run-fails-for-good](loading-beside-a-large-run-fails-for-good.md): A run failed for good if another had filled the heap while its classes loaded.
- [log-hole-brings-a-deleted-run-back](log-hole-brings-a-deleted-run-back.md): A hole in a voter's log brought a deleted run back.
- [log-of-changes-can-lose-records](log-of-changes-can-lose-records.md): A change is made though no disk has its record.
- [log-pages-out-of-order](log-pages-out-of-order.md): A half-written log entry cost the seat if its later page reached the disk first.
- [log-repair-drops-a-finished-runs-lines](log-repair-drops-a-finished-runs-lines.md): Repair destroyed lines of a finished run's log.
- [log-repair-fills-full-disks](log-repair-fills-full-disks.md): Log repair took the last 32 MiB of full disks.
- [lone-founder-rolled-back-simulated](lone-founder-rolled-back-simulated.md): The simulator no longer drew the fault that began a second history.
- [lone-founder-second-history](lone-founder-second-history.md): A founder's old disk began a second history.
- [lone-voter-waits-for-a-removed-partner](lone-voter-waits-for-a-removed-partner.md): A lone voter waited for a partner that had been removed.
- [long-call-blocks-every-drain](long-call-blocks-every-drain.md): One long call held up the drain of every node of its run.
- [long-call-makes-its-node-seem-idle](long-call-makes-its-node-seem-idle.md): A node in a long call seemed idle, and was given a lost shard.
- [long-call-on-a-tight-heap-freezes-other-runs](long-call-on-a-tight-heap-freezes-other-runs.md): A long call on a tight heap all but stopped other runs.
- [long-call-stops-all-saves-after-a-kill](long-call-stops-all-saves-after-a-kill.md): One object in a long call stopped all of a run's saves after any kill.
- [long-delay-keeps-the-cluster-unsettled](long-delay-keeps-the-cluster-unsettled.md): With 3 s of delay each way, a node could never join.
- [long-delay-outlasts-the-clients-patience](long-delay-outlasts-the-clients-patience.md): Under a long delay, a client said that no leader answered.
- [longest-log-on-a-leaving-seat](longest-log-on-a-leaving-seat.md): The longest log was on a seat that was leaving.
- [longest-log-on-an-incoming-seat](longest-log-on-an-incoming-seat.md): The longest log was on a seat that was not yet in.
- [loop-compiler-makes-the-check-time-out](loop-compiler-makes-the-check-time-out.md): Judging one long loop used up the check's time.
- [loop-that-hardly-gains-is-called-vectorized](loop-that-hardly-gains-is-called-vectorized.md): A loop that hardly gained was simply called vectorized.
- [loopback-id-told-to-any-listener](loopback-id-told-to-any-listener.md): A local cluster's only secret was sent to whoever listened on one of its ports.
- [lost-initial-state-hangs-silently](lost-initial-state-hangs-silently.md): A run whose initial state was lost hung, and said nothing.
- [lost-leaders-log-renumbers-runs](lost-leaders-log-renumbers-runs.md): A dead leader's uncommitted entries renumbered saved runs.
- [lost-seat-counts-until-replaced](lost-seat-counts-until-replaced.md): A lost seat counts as missing until it has been replaced.
- [lost-shard-goes-to-a-node-in-a-long-call](lost-shard-goes-to-a-node-in-a-long-call.md): A shard that could get no worker stopped all of a run's saves.
- [lost-workers-take-the-log](lost-workers-take-the-log.md): Lost workers took whole objects' logs along.
- [lull-in-an-overload-evicts-a-healthy-node](lull-in-an-overload-evicts-a-healthy-node.md): A lull in an overload evicted a healthy node.
- [manifest-forges-the-verdict](manifest-forges-the-verdict.md): A manifest could make `verify` display "identical".
- [manifest-hashes-other-input](manifest-hashes-other-input.md): A manifest could name an input that the results did not come from.
- [manifest-into-a-pipe-hangs](manifest-into-a-pipe-hangs.md): `--manifest /dev/stdout` into a pipe never returned.
- [manifest-to-redirected-stdout-garbled](manifest-to-redirected-stdout-garbled.md): `--manifest /dev/stdout > file` left a damaged manifest.
- [many-halts-starve-the-leader](many-halts-starve-the-leader.md): Many halted objects kept each leader out of memory.
- [many-objects-publishing-at-once-take-the-control-group-down](many-objects-publishing-at-once-take-the-control-group-down.md): Many objects that published at once took the control group down.
- [members-resolved-unlike-the-jvm](members-resolved-unlike-the-jvm.md): The check linked fields and methods otherwise than the JVM.
- [method-named-like-a-resume-copy](method-named-like-a-resume-copy.md): A method whose name ends in $resumed gave a wrong result on a cluster.
- [misleading-messages](misleading-messages.md): Four messages misled.
- [missed-hold-stays-forgotten](missed-hold-stays-forgotten.md): A hold that a recovery had missed stayed forgotten.
- [missed-old-hold-loses-to-a-tombstone](missed-old-hold-loses-to-a-tombstone.md): A hold of version 0.2.0 that a recovery missed does not save its run.
- [more-copies-and-volumes-of-parts](more-copies-and-volumes-of-parts.md): A pattern read the copies of macOS and wget, and passed over volumes.
- [move-drops-the-turns-that-show-a-twins-error](move-drops-the-turns-that-show-a-twins-error.md): A later move of a shard hid the object that differed from its twin.
- [move-drops-work-done-ahead](move-drops-work-done-ahead.md): A move drops the tasks that a shard has run ahead.
- [moved-founder-never-joins](moved-founder-never-joins.md): A founder that moved had a seat, and never joined.
- [moved-object-waits-for-a-dropped-array](moved-object-waits-for-a-dropped-array.md): A moved object waited for ever for an array that it had dropped.
- [moved-voter-leaves-a-ghost-seat](moved-voter-leaves-a-ghost-seat.md): A voter that moved left a seat that nothing removed.
- [multi-release-library-runs-old-code](multi-release-library-runs-old-code.md): A multi-release library ran its oldest classes.
- [multi-release-resource-is-the-old-one](multi-release-resource-is-the-old-one.md): A multi-release jar's resources came from its base.
- [name-server-outage-stops-a-node-for-good](name-server-outage-stops-a-node-for-good.md): A node whose name could not be resolved exited with 2, and was never started again.
- [names-of-deep-children-fill-the-heap](names-of-deep-children-fill-the-heap.md): The names in a long chain of children filled the heap.
- [naming-the-own-archive-takes-no-report-back](naming-the-own-archive-takes-no-report-back.md): The rule deleted a run that `idem archive` had found damaged.
- [narrow-rows-pass-as-notes](narrow-rows-pass-as-notes.md): One or two narrow rows above a header still passed as notes.
- [nested-duration-is-read-as-microseconds](nested-duration-is-read-as-microseconds.md): A duration in a struct or a list was still read as a number.
- [nested-futures-resend-history](nested-futures-resend-history.md): A chain of futures was sent whole with every message.
- [new-folder-taken-for-an-old-one](new-folder-taken-for-an-old-one.md): A data folder that was just being made could be refused as another build's.
- [new-folders-vanish-in-a-power-cut](new-folders-vanish-in-a-power-cut.md): A power cut could take a new data folder, with all that was synced inside it.
- [new-index-is-taken-for-lost](new-index-is-taken-for-lost.md): A kill just after the first submission made sound indexes look damaged for good.
- [new-leader-lists-a-lost-result-as-saved](new-leader-lists-a-lost-result-as-saved.md): A new leader listed a result with no copy as sound.
- [no-build-verifies-results-saved-before-an-upgrade](no-build-verifies-results-saved-before-an-upgrade.md): No build verified the results that a run had saved before an upgrade.
- [node-cut-from-its-judges-is-suspected](node-cut-from-its-judges-is-suspected.md): A node that had lost only its judges could be suspected.
- [node-cut-from-the-leader-cannot-join](node-cut-from-the-leader-cannot-join.md): A node that was cut from the leader could not join.
- [new-node-misses-the-later-voters](new-node-misses-the-later-voters.md): A new node of a large cluster took minutes to find the voters that had replaced the founders.
- [node-with-a-slow-link-keeps-its-shards](node-with-a-slow-link-keeps-its-shards.md): A node with a slow link keeps its shards.
- [nodes-zone-rules-differ](nodes-zone-rules-differ.md): A node with other time zones saved another answer.
- [nothing-bounds-the-ledger](nothing-bounds-the-ledger.md): Nothing bounded the ledger.
- [oasis-accepts-broken-tables](oasis-accepts-broken-tables.md): `oasis` took repeated and missing rows.
- [oasis-counts-a-waiting-period-as-a-deductible](oasis-counts-a-waiting-period-as-a-deductible.md): `oasis` refunded a waiting period under a maximum deductible.
- [oasis-defaults-differ](oasis-defaults-differ.md): `oasis` had another default rule for perils than Oasis.
- [oasis-empty-footprint-loses-nothing](oasis-empty-footprint-loses-nothing.md): `oasis` gave losses of 0 for a table with only a header.
- [oasis-ignores-building-counts](oasis-ignores-building-counts.md): `oasis` passed over tables that it did not know.
- [oasis-ignores-hooks-and-the-other-sampler](oasis-ignores-hooks-and-the-other-sampler.md): `oasis` passed over a model's hooks, and Oasis's other sampler.
- [oasis-ignores-model-settings](oasis-ignores-model-settings.md): `oasis` passed over the model's settings.
- [oasis-ignores-ri-layers](oasis-ignores-ri-layers.md): `oasis` counted treaties by their folders.
- [oasis-ignores-zipped-settings](oasis-ignores-zipped-settings.md): `oasis` passed over `settings.csv.gz`.
- [oasis-pays-a-loss-equal-to-the-franchise](oasis-pays-a-loss-equal-to-the-franchise.md): `oasis` paid in full a loss that equals the franchise.
- [oasis-pays-layers-many-times](oasis-pays-layers-many-times.md): `oasis` overpaid policies with layers below the top level.
- [oasis-refuses-ground-up-only](oasis-refuses-ground-up-only.md): `oasis` does not compute ground-up losses alone.
- [oasis-refuses-regrouped-items](oasis-refuses-regrouped-items.md): `oasis` took a negative `from_agg_id` for a broken table.
- [oasis-rules-are-guessed](oasis-rules-are-guessed.md): Several of the rules that `oasis` had guessed were wrong.
- [oasis-takes-amounts-for-ratios](oasis-takes-amounts-for-ratios.md): `oasis` took damage that is an amount, or in days, for a ratio.
- [oasis-takes-the-other-footprint](oasis-takes-the-other-footprint.md): Of two binary footprints, `oasis` took the one that Oasis does not.
- [oasis-without-a-programme-pays-nothing](oasis-without-a-programme-pays-nothing.md): `oasis` gave an insured loss of zero if the programme had no rows.
- [old-disk-loses-its-lease](old-disk-loses-its-lease.md): A disk from before the last election loses its lease.
- [old-disk-revives-an-old-group](old-disk-revives-an-old-group.md): One old disk revived a set of voters that had ended.
- [old-disk-revives-an-undone-drain](old-disk-revives-an-undone-drain.md): An old disk revived a drain that was undone.
- [old-failed-run-listed-as-finished](old-failed-run-listed-as-finished.md): A run that an early build ended with halted objects was listed as finished.
- [old-group-serves-after-a-recovery-elsewhere](old-group-serves-after-a-recovery-elsewhere.md): After a recovery at new addresses, the old machines served a second history (open in part).
- [old-key-retry-after-a-deletion](old-key-retry-after-a-deletion.md): A keyed run of 0.3.0 can't be retried once a run that it read is deleted.
- [old-machines-of-a-moved-pair-serve-again](old-machines-of-a-moved-pair-serve-again.md): After a pair had moved, its old machines served a second history.
- [old-majority-overrules-a-sound-disk](old-majority-overrules-a-sound-disk.md): Two old disks of three won over a sound one that was answering them.
- [old-note-in-a-read-only-folder-bars-a-disk](old-note-in-a-read-only-folder-bars-a-disk.md): A note in a folder that had become read-only kept a disk out.
- [old-tombstone-beats-a-hold](old-tombstone-beats-a-hold.md): A tombstone that returns deletes a held run.
- [older-disk-brings-a-released-hold-back](older-disk-brings-a-released-hold-back.md): An older disk brings a released hold back.
- [once-stopped-neighbour-keeps-a-greedy-run](once-stopped-neighbour-keeps-a-greedy-run.md): A greedy run never failed beside a neighbour that had once been stopped.
- [one-bad-folder-stops-results-data](one-bad-folder-stops-results-data.md): One damaged folder kept `results --data` from the others.
- [one-bad-node-stops-cluster-up](one-bad-node-stops-cluster-up.md): `cluster up` killed every node if one could not start.
- [one-change-leaves-for-each-sync](one-change-leaves-for-each-sync.md): The log of changes let one caller go for each sync.
- [one-copy-after-a-drain](one-copy-after-a-drain.md): A drain or a removal could pass with a result on only one machine that stays.
- [one-dead-one-restarted-stops-cluster](one-dead-one-restarted-stops-cluster.md): With one of three dead, restarting another stopped the cluster.
- [one-exception-ends-all-repair](one-exception-ends-all-repair.md): One exception ended all repair, and others failed or hung sound runs.
- [one-false-destroyed-gives-two-groups](one-false-destroyed-gives-two-groups.md): The `recover --destroyed` that Idem printed gave two groups, if one of the named voters was only cut off.
- [one-large-object-takes-node-after-node](one-large-object-takes-node-after-node.md): An object that was too large filled node after node.
- [one-machine-holds-a-majority-of-seats](one-machine-holds-a-majority-of-seats.md): One machine of three held a majority of the seats.
- [one-nodes-refusal-to-wire-is-final](one-nodes-refusal-to-wire-is-final.md): One node that could not wire a program refused it for all.
- [one-of-two-voters-cannot-move](one-of-two-voters-cannot-move.md): One of two voters could not move.
- [one-shard-takes-all-the-room](one-shard-takes-all-the-room.md): A run with a full backlog ran one slice of one shard in each epoch.
- [one-slow-node-blinds-the-detector](one-slow-node-blinds-the-detector.md): One slow node delayed the verdicts on all the others.
- [ordinals-repeat-every-pattern](ordinals-repeat-every-pattern.md): A restored shard sent all of a publisher's patterns with each result.
- [original-disk-turned-away-by-its-backup](original-disk-turned-away-by-its-backup.md): A disk was turned away by its own backup.
- [out-inside-input-fails-verify](out-inside-input-fails-verify.md): With `--out` inside `--input`, `verify` called a sound run different.
- [outage-is-called-bad-input](outage-is-called-bad-input.md): An outage during the wiring was called an endless loop.
- [outage-of-other-nodes-fails-the-run](outage-of-other-nodes-fails-the-run.md): A run that fitted its cluster failed while other nodes were away.
- [overload-keeps-restarting-seats](overload-keeps-restarting-seats.md): A starved control group could be without a leader for over a minute.
- [overloaded-replays-never-catch-up](overloaded-replays-never-catch-up.md): Faults that outpace the checkpoints stop all results.
- [oversized-entry-hangs-the-run](oversized-entry-hangs-the-run.md): A long name kept a run from ever saving.
- [own-code-taken-for-a-library](own-code-taken-for-a-library.md): A program's own call of Math.random was accepted in another root package.
- [pair-with-a-broken-link-waits](pair-with-a-broken-link-waits.md): One broken link stopped three nodes, if it broke while the third restarted.
- [pandas-difference-of-dates-is-read-as-microseconds](pandas-difference-of-dates-is-read-as-microseconds.md): A difference of two dates was read as a count of microseconds.
- [parquet-calls-sparks-zstd-damaged](parquet-calls-sparks-zstd-damaged.md): A sound Zstandard page was called damaged.
- [parquet-new-encoding-called-damaged](parquet-new-encoding-called-damaged.md): A Parquet file with a newer encoding is refused whole.
- [parquet-shifts-sparks-legacy-dates](parquet-shifts-sparks-legacy-dates.md): Early dates in Spark's legacy calendar were shifted.
- [part-fails-a-sound-run-with-many-failures](part-fails-a-sound-run-with-many-failures.md): A part failed a sound record with over 1,000 failures of a class whose name is not ASCII.
- [parts-miss-a-circle-of-waits](parts-miss-a-circle-of-waits.md): An audit in parts missed a circle of waits.
- [parts-pass-a-merge-that-never-ran](parts-pass-a-merge-that-never-ran.md): Every part passed a merge that would have waited for a silent sender.
- [parts-pass-an-invented-failure](parts-pass-an-invented-failure.md): Every part passed an invented failure of an object with a slash in its name.
- [parts-pass-forged-children](parts-pass-forged-children.md): Every part passed a forged line of children.
- [passed-on-tasks-all-run-at-once](passed-on-tasks-all-run-at-once.md): Awaited tasks were all begun at once, and filled the heap.
- [pattern-drops-gzipped-and-capital-parts](pattern-drops-gzipped-and-capital-parts.md): A pattern left out a part that was gzipped, or had other capitals.
- [pattern-passes-over-a-packed-part-named-by-a-word](pattern-passes-over-a-packed-part-named-by-a-word.md): A pattern passed over a packed part whose name differed by a word.
- [pattern-passes-over-an-unfinished-part](pattern-passes-over-an-unfinished-part.md): A pattern passed over `part-2.tmp`, and a folder read conversions beside their originals.
- [pattern-still-drops-packed-parts](pattern-still-drops-packed-parts.md): A pattern still left out some packed parts.
- [pause-ends-a-healthy-run](pause-ends-a-healthy-run.md): A pause of a minute made `idem run` destroy its own run.
- [pause-fails-tasks-that-run-in-turn](pause-fails-tasks-that-run-in-turn.md): One pause failed a run whose tasks ran in turn.
- [paused-worker-holds-runs-for-30-s](paused-worker-holds-runs-for-30-s.md): A paused worker held its runs up for 30 s.
- [pauses-leave-long-timeouts](pauses-leave-long-timeouts.md): Voters that were paused again and again had no leader for a minute afterwards.
- [plain-run-fails-for-the-memory-of-its-tapes](plain-run-fails-for-the-memory-of-its-tapes.md): A plain run failed for the memory of the tapes that it recorded.
- [plot-omits-a-lost-node](plot-omits-a-lost-node.md): The plot of results omitted a lost node.
- [power-cut-while-founding](power-cut-while-founding.md): A power cut just after the first election left no leader for good.
- [program-and-input-keep-a-sixth-copy](program-and-input-keep-a-sixth-copy.md): A run's plan and small input kept a sixth copy, which is no bug.
- [program-logs-can-be-lost](program-logs-can-be-lost.md): A program's log goes with the three nodes that have it.
- [protobuf-gets-no-verdict](protobuf-gets-no-verdict.md): The check gave no verdict on a program that used protobuf.
- [python-client-submits-a-renamed-folders-input](python-client-submits-a-renamed-folders-input.md): The Python client submitted the input of a working folder that had been renamed away.
- [python-float-setting-read-a-thousandfold](python-float-setting-read-a-thousandfold.md): A Python setting of 1.125 was read as 1125.
- [python-key-is-refused-after-the-upgrade](python-key-is-refused-after-the-upgrade.md): After the upgrade, Python's retry with a key was refused for a float such as 1.125.
- [python-loses-its-cluster-after-a-rename](python-loses-its-cluster-after-a-rename.md): Python's client lost a relative cluster's folder once the caller's was renamed.
- [python-number-gains-an-exponent](python-number-gains-an-exponent.md): The Python client added an exponent to a number.
- [queue-over-admits-after-a-restart](queue-over-admits-after-a-restart.md): The queue let runs in while others were being recovered.
- [queued-arrays-fill-the-heap](queued-arrays-fill-the-heap.md): Arrays in requests took several times their size.
- [queued-arrays-take-twice-their-size](queued-arrays-take-twice-their-size.md): Queued arrays took twice their size, and spills hid that.
- [queued-sweep-fills-the-ledger-for-good](queued-sweep-fills-the-ledger-for-good.md): A sweep that had been accepted filled the ledger, and the cluster stayed down.
- [rare-count-depends-on-one-deal](rare-count-depends-on-one-deal.md): A count of rare faults depended on one deal of the schedules.
- [reader-can-alter-the-witness](reader-can-alter-the-witness.md): A reader could forge a release or a cancel in the witness.
- [reader-suspends-deletions](reader-suspends-deletions.md): Any reader can suspend deletions.
- [readers-download-fails-without-a-leader](readers-download-fails-without-a-leader.md): A reader's download went on after an outage, and still failed for a few results.
- [ready-through-a-dead-contact](ready-through-a-dead-contact.md): a node of a large cluster could get no work, if its contact died just after the join
- [records-are-written-without-their-accessors](records-are-written-without-their-accessors.md): Records were written without their accessors.
- [recover-after-a-restore-races-the-halt](recover-after-a-restore-races-the-halt.md): A recovery after a restore waited for a node that had halted the group.
- [recover-counts-a-corrupt-copy-as-found](recover-counts-a-corrupt-copy-as-found.md): A recovery counted a corrupt copy as found.
- [recover-deletes-traces](recover-deletes-traces.md): A recovery of a sound cluster deleted the traces of stopped runs.
- [recover-ends-a-group-that-is-slow-to-elect](recover-ends-a-group-that-is-slow-to-elect.md): A recovery ended a sound group that was slow to elect.
- [recover-ends-a-group-with-slow-notes](recover-ends-a-group-with-slow-notes.md): A recovery ended a working group whose notes were slow.
- [recover-hides-its-report-on-a-read-only-folder](recover-hides-its-report-on-a-read-only-folder.md): `cluster recover` from a read-only folder never showed its report.
- [recover-ignores-known-nodes](recover-ignores-known-nodes.md): A recovery did not ask the nodes that the cluster's folder knew.
- [recover-in-a-clients-folder-founds-again](recover-in-a-clients-folder-founds-again.md): `cluster recover` in a client's copy of a local cluster's folder founded an empty cluster.
- [recover-in-a-copy-with-a-node-folder-founds-again](recover-in-a-copy-with-a-node-folder-founds-again.md): `cluster recover` still founded an empty cluster in a copy that had a node's folder.
- [recover-keeps-an-empty-second-founding](recover-keeps-an-empty-second-founding.md): A recovery opened an empty second founding, and left the sound disks out.
- [recover-leaves-out-nodes-that-change-era](recover-leaves-out-nodes-that-change-era.md): A recovery left out nodes that were changing eras.
- [recover-leaves-out-the-node-that-halted-the-group](recover-leaves-out-the-node-that-halted-the-group.md): A recovery did not ask the running node for which the group had halted.
- [recover-of-another-build-founds-a-second-group](recover-of-another-build-founds-a-second-group.md): A recovery took the nodes of another build for dead.
- [recover-on-a-new-build-deletes-results](recover-on-a-new-build-deletes-results.md): Another build's folders counted as damage.
- [recover-runs-the-nodes-out-of-heap](recover-runs-the-nodes-out-of-heap.md): `cluster recover` ran the nodes out of heap.
- [recover-skips-a-run-in-the-backup](recover-skips-a-run-in-the-backup.md): A recovery left out the later results of a run that was running in the backup.
- [recover-takes-over-the-submitted-file](recover-takes-over-the-submitted-file.md): After root had recovered a cluster, its owner's runs were no longer noted.
- [recovered-second-founding-loses-to-the-old-side](recovered-second-founding-loses-to-the-old-side.md): A recovery that kept a second founding did not fence the first.
- [recovered-twin-asks-for-recoveries](recovered-twin-asks-for-recoveries.md): A recovered twin kept asking for another recovery.
- [recovery-adds-results-to-a-cancelled-run](recovery-adds-results-to-a-cancelled-run.md): A recovery added results to a run that was cancelled before the backup.
- [recovery-after-a-power-cut-commits-every-kept-run-again](recovery-after-a-power-cut-commits-every-kept-run-again.md): A recovery committed every kept run again.
- [recovery-cannot-fence-a-cut-off-majority](recovery-cannot-fence-a-cut-off-majority.md): A majority that is cut off from a recovery goes on serving.
- [recovery-does-not-give-up-a-replaced-disk](recovery-does-not-give-up-a-replaced-disk.md): A recovery did not give up a replaced disk until the leader changed.
- [recovery-drops-results-that-survive-in-another-pack](recovery-drops-results-that-survive-in-another-pack.md): A recovery called results lost whose bytes were in another pack.
- [recovery-ends-a-run-whose-results-are-gone](recovery-ends-a-run-whose-results-are-gone.md): A recovery ended a restored run that would have computed its lost results again.
- [recovery-fails-queued-runs](recovery-fails-queued-runs.md): A recovery failed runs that were waiting in the queue.
- [recovery-forgets-a-damaged-seat](recovery-forgets-a-damaged-seat.md): A recovery's report left out a seat that it could not read.
- [recovery-is-advised-to-an-open-group](recovery-is-advised-to-an-open-group.md): A recovery was advised to a group that had a leader.
- [recovery-needs-gigabytes](recovery-needs-gigabytes.md): A recovery of a million results takes about a gigabyte of the command's heap, or more.
- [recovery-report-omits-a-lost-receipt](recovery-report-omits-a-lost-receipt.md): A recovery's report said nothing of a lost receipt.
- [recovery-never-takes-what-a-late-worker-knows](recovery-never-takes-what-a-late-worker-knows.md): A recovery never took what a late worker knew of a cancelled run.
- [recovery-reports-sound-results-as-lost](recovery-reports-sound-results-as-lost.md): On a sound cluster, a recovery reported saved results as being on no disk.
- [recovery-shows-a-finished-run-as-failed](recovery-shows-a-finished-run-as-failed.md): During a recovery, a waiting client was told that a finished run had failed.
- [recovery-shuffles-a-finished-runs-results](recovery-shuffles-a-finished-runs-results.md): A recovery that made a new group changed the order of a run's results.
- [recovery-takes-a-bare-mount-point-for-the-archive](recovery-takes-a-bare-mount-point-for-the-archive.md): A recovery took a bare mount point for the archive.
- [recut-result-never-reaches-the-index](recut-result-never-reaches-the-index.md): A result that is computed again in other chunks never reaches an index.
- [reducer-changes-a-shared-row](reducer-changes-a-shared-row.md): A reducer that returned its second argument spoiled a shared row.
- [reducer-shows-the-workers](reducer-shows-the-workers.md): A reducer with identity hashes gave other bytes with other workers.
- [reference-deep-recursion-with-a-wait](reference-deep-recursion-with-a-wait.md): The reference failed on a deep recursion that waits at its bottom.
- [reference-needs-more-heap-on-more-cores](reference-needs-more-heap-on-more-cores.md): The reference needed more heap on more cores.
- [reference-rewalks-forwarded-futures](reference-rewalks-forwarded-futures.md): The reference walked a chain of forwarded futures at every reading.
- [reference-runs-deleted-default](reference-runs-deleted-default.md): The check deleted a default method that a reference runs.
- [refilled-exception-crashes-the-nodes](refilled-exception-crashes-the-nodes.md): A call of `fillInStackTrace` crashed node after node.
- [refused-in-a-recoverys-last-moment](refused-in-a-recoverys-last-moment.md): A waiting client was refused in a recovery's last moment.
- [refused-submission-blocks-a-run](refused-submission-blocks-a-run.md): A refused submission's garbage kept a sound run waiting for ever.
- [released-node-does-not-start-after-going-back](released-node-does-not-start-after-going-back.md): Version 0.2.0 did not start on its backup after an upgrade was called off.
- [released-runs-fail-verify-after-the-upgrade](released-runs-fail-verify-after-the-upgrade.md): Sound runs of version 0.2.0 no longer verified.
- [remove-after-a-restore-retires-an-unseen-disk](remove-after-a-restore-retires-an-unseen-disk.md): After a restore, `remove` retired a stopped disk with the only copies of a run.
- [remove-before-the-recovery-retires-an-unseen-disk](remove-before-the-recovery-retires-an-unseen-disk.md): Between a restore and its recovery, `remove` retired the only disk with a saved run.
- [remove-does-not-bar-a-forgotten-node](remove-does-not-bar-a-forgotten-node.md): `cluster remove` said that a forgotten node was removed, and it joined again.
- [remove-during-submit-loses-accepted-run](remove-during-submit-loses-accepted-run.md): A run was accepted after `remove` had taken its program.
- [remove-gives-away-the-quorum](remove-gives-away-the-quorum.md): Removing a live voter, while another was dead, stopped the cluster.
- [remove-of-a-stopped-disk-forgets-its-runs](remove-of-a-stopped-disk-forgets-its-runs.md): After a change of leader, `remove` retired a stopped disk with the only copies of a forgotten run.
- [remove-outruns-repair-of-a-returned-disk](remove-outruns-repair-of-a-returned-disk.md): `remove` retired a returned disk before its results were copied.
- [remove-takes-a-last-second-result](remove-takes-a-last-second-result.md): `remove` retired the only disk with a result that was saved just before the voters failed.
- [remove-takes-the-last-copy-of-a-forgotten-run](remove-takes-the-last-copy-of-a-forgotten-run.md): `remove` retired the only disk that held a forgotten run.
- [remove-takes-the-last-live-founder](remove-takes-the-last-live-founder.md): `cluster remove` took the last founder that was up.
- [remove-trusts-a-rotten-copy](remove-trusts-a-rotten-copy.md): `remove` retired both sound copies, since the node that stayed had a file of that name.
- [removed-disk-keeps-the-cluster-stale](removed-disk-keeps-the-cluster-stale.md): After `remove --lost`, commands still asked for a recovery.
- [removed-node-keeps-its-seat](removed-node-keeps-its-seat.md): A dead voter that was removed kept its seat.
- [removed-node-returns-with-an-earlier-disk](removed-node-returns-with-an-earlier-disk.md): A removed node joined again with an earlier disk.
- [rekey-drops-the-cancels-of-deleted-runs](rekey-drops-the-cancels-of-deleted-runs.md): A rekey drops the witness's cancels of deleted runs.
- [removing-a-dead-node-fails-a-waiting-run](removing-a-dead-node-fails-a-waiting-run.md): Removing a dead node failed a waiting run that fitted the rest.
- [renumbered-run-is-called-lost](renumbered-run-is-called-lost.md): Commands advised submitting again a run that a recovery had only renumbered.
- [reopened-empty-replica-is-no-witness](reopened-empty-replica-is-no-witness.md): An empty replica that had been reopened was no witness after its node had joined.
- [repair-never-ends-on-a-slow-link](repair-never-ends-on-a-slow-link.md): Repair never copied a large blob over a slow link.
- [repair-runs-a-node-out-of-memory](repair-runs-a-node-out-of-memory.md): Repair filled a returning node's heap, and another run failed.
- [repair-slows-with-the-results](repair-slows-with-the-results.md): Repair took a time that grew with the square of the number of results.
- [repair-stops-on-a-large-disk](repair-stops-on-a-large-disk.md): Repair stopped looking at a disk with a few hundred thousand blobs.
- [repeat-on-another-build-fails-a-finished-run](repeat-on-another-build-fails-a-finished-run.md): A recovery repeats a finished run on another build.
- [repeated-recovery-loses-sight-of-nodes](repeated-recovery-loses-sight-of-nodes.md): A recovery that was run again left running nodes out.
- [replay-disagrees-unnoticed](replay-disagrees-unnoticed.md): A replay could give a future another value, or a result another name, unnoticed.
- [replay-hoards-its-results](replay-hoards-its-results.md): A replay kept all its results in memory.
- [replay-loses-childs-credit](replay-loses-childs-credit.md): A replayed parent had no credit for its child.
- [replay-misleads-other-shards](replay-misleads-other-shards.md): A replay that differed had results saved before its run failed.
- [replay-saves-a-renamed-result](replay-saves-a-renamed-result.md): A result that a replay gave another name was saved.
- [replays-wait-for-the-slowest](replays-wait-for-the-slowest.md): A recovered shard's results wait for the slowest replay.
- [reports-that-let-the-rule-delete-too-much](reports-that-let-the-rule-delete-too-much.md): two reports of `idem archive` could let the retention rule delete what it should keep
- [rule-deletes-a-restarted-run-early](rule-deletes-a-restarted-run-early.md): The retention rule deleted a run early, if a recovery had started it again.
- [run-waits-for-a-lost-checkpoint](run-waits-for-a-lost-checkpoint.md): A run waited for a checkpoint that it could compute again.
- [losses-hold-up-a-drain](losses-hold-up-a-drain.md): Losses held up a drain, and two smaller faults of timing.
- [new-group-replays-from-the-start](new-group-replays-from-the-start.md): A new control group starts its runs from their beginnings.
- [twin-starts-afresh-for-a-shared-chunk](twin-starts-afresh-for-a-shared-chunk.md): A twin started afresh for a chunk that two of its results shared.
- [gate-stays-shut-behind-a-slow-twin](gate-stays-shut-behind-a-slow-twin.md): After a loss, a confirmed run's recovered objects saved nothing while its twin was behind.
- [run-takes-turns-between-two-commits](run-takes-turns-between-two-commits.md): A run took turns between a commit and its fallback, and never computed.
- [replay-that-never-catches-up](replay-that-never-catches-up.md): A replay that never catches up does not fail an endless run.
- [replays-ignore-credit](replays-ignore-credit.md): A replay arrived all at once, whatever the credit.
- [replicas-restart-in-an-election](replicas-restart-in-an-election.md): Replicas started again in the middle of an election.
- [report-differs-without-line-numbers](report-differs-without-line-numbers.md): The report differed between the executors for classes without line numbers.
- [request-over-frame-limit-hangs](request-over-frame-limit-hangs.md): A request of over half its receiver's heap was sent for ever.
- [rerun-no-longer-mends-packed-results](rerun-no-longer-mends-packed-results.md): Running a program again no longer brought back an earlier run's packed results.
- [resent-change-undoes-a-later-one](resent-change-undoes-a-later-one.md): A change that was sent again undid a later one.
- [resent-release-lifts-a-later-hold](resent-release-lifts-a-later-hold.md): A release that is sent again lifts a later hold.
- [restart-fails-a-run-that-fitted](restart-fails-a-run-that-fitted.md): A run that fitted its heap failed for memory when its node restarted.
- [restarted-hosts-get-a-view-they-cannot-use](restarted-hosts-get-a-view-they-cannot-use.md): After a power cut, an eighth of the machines started their shards 4 s late.
- [restless-placement-and-slow-detours](restless-placement-and-slow-detours.md): Placement is restless, and detours are slow.
- [restore-changes-decoded-text](restore-changes-decoded-text.md): A restored reader of Shift_JIS decoded the same bytes to other text.
- [restore-copies-shared-value](restore-copies-shared-value.md): A restore copied a shared value for each holder.
- [restore-from-before-a-change-of-archive-loses-holds](restore-from-before-a-change-of-archive-loses-holds.md): After a restore from before a change of archives, the messages went in a circle, and the way out lost the holds.
- [restore-voids-a-revocation](restore-voids-a-revocation.md): A restore of every folder undid a revocation.
- [restored-cluster-serves-a-new-client](restored-cluster-serves-a-new-client.md): Machines that are restored whole serve their older state to a client with no record.
- [restored-objects-look-at-every-borrowed-value](restored-objects-look-at-every-borrowed-value.md): After a restore, each object looked at every borrowed value.
- [restored-results-with-gaps-fail-the-run](restored-results-with-gaps-fail-the-run.md): Results that a recovery found with gaps failed a sound run.
- [restored-rule-deletes-a-held-run](restored-rule-deletes-a-held-run.md): Machines that were restored whole deleted a held run.
- [result-before-the-checkpoint-is-not-recomputed](result-before-the-checkpoint-is-not-recomputed.md): A lost result from before a restored run's checkpoint was not computed again.
- [result-name-escapes-out](result-name-escapes-out.md): A result's name could make the client write outside `--out`.
- [results-called-lost-just-after-a-restart](results-called-lost-just-after-a-restart.md): Results were said to have no intact copy, just after a restart.
- [results-data-exits-0-for-a-failed-run](results-data-exits-0-for-a-failed-run.md): `results --data --out` exited with 0 for a run that a recovery had failed.
- [results-data-needs-the-key](results-data-needs-the-key.md): `results --data` needed the key of a local cluster.
- [results-lost-through-interim](results-lost-through-interim.md): A fenced-off owner was told that its results were saved.
- [results-mixes-two-clusters-folders](results-mixes-two-clusters-folders.md): `results --data` mixed the folders of two clusters.
- [results-out-waits-a-minute-for-each-result](results-out-waits-a-minute-for-each-result.md): With its holders down, `results --out` waited a minute for every four results.
- [results-share-three-disks](results-share-three-disks.md): A run's results went with three of twelve disks, and were still listed as saved.
- [retention-deletes-an-unarchived-run](retention-deletes-an-unarchived-run.md): The retention rule deletes runs that the archive lacks.
- [retention-deletes-the-only-receipt](retention-deletes-the-only-receipt.md): The retention rule deleted a run whose archived record lacked its receipt.
- [retention-forgets-a-disk-that-knows-more](retention-forgets-a-disk-that-knows-more.md): After an election, the rule deleted a run of which a disk knew more.
- [retry-meets-the-stopped-tasks](retry-meets-the-stopped-tasks.md): A run was tried again while its stopped tasks still held the heap.
- [retry-passes-off-doubted-results](retry-passes-off-doubted-results.md): A retry, `--input-from` and `archive` took part of a run for all of it.
- [returned-worker-never-gets-work](returned-worker-never-gets-work.md): A worker that had been forgotten returned, and never computed again.
- [returning-disk-halts-a-recovered-cluster](returning-disk-halts-a-recovered-cluster.md): After a restore and its recovery, a disk that returned halted the working cluster.
- [reuse-fails-for-memory-where-scratch-succeeds](reuse-fails-for-memory-where-scratch-succeeds.md): A what-if failed for memory, since its tapes were fed unpacked and all at once.
- [reuse-runs-one-leader-after-another-out-of-memory](reuse-runs-one-leader-after-another-out-of-memory.md): One `--reuse` of a large graph filled the heap of one leader after another.
- [reused-state-folder-stops-a-new-cluster](reused-state-folder-stops-a-new-cluster.md): A reused folder for state kept a new cluster from beginning.
- [reused-tasks-all-arrive-at-once-and-fail-the-run](reused-tasks-all-arrive-at-once-and-fail-the-run.md): Remembered replies all arrived at once, and failed the run.
- [revived-seat-without-a-mark](revived-seat-without-a-mark.md): A replica kept another history's entries, and stayed a voter.
- [revocation-binds-only-who-heard](revocation-binds-only-who-heard.md): A revocation bound only those who had heard of it.
- [rewired-run-with-a-spaced-set-fails-verify](rewired-run-with-a-spaced-set-fails-verify.md): `verify` rejected a run of 0.2.0 that had ended after the upgrade.
- [rewrites-break-generic-signatures](rewrites-break-generic-signatures.md): The check broke the generic signatures that it then read.
- [rewrites-differ-from-java-unlisted](rewrites-differ-from-java-unlisted.md): In corners of the JDK, accepted code gave another answer than plain Java.
- [rollback-within-one-round](rollback-within-one-round.md): A voter that is rolled back while its leader is paused undoes no commit.
- [row-constructors-escape-the-static-state-check](row-constructors-escape-the-static-state-check.md): The check of static state skipped the constructors that Idem calls.
- [rows-of-another-export-are-dropped](rows-of-another-export-are-dropped.md): Rows with another separator or fewer columns were still taken for a title.
- [run-does-not-say-that-only-voters-are-left](run-does-not-say-that-only-voters-are-left.md): A run did not say that it waited for a large cluster to shrink.
- [rows-sorted-by-a-later-column-are-dropped](rows-sorted-by-a-later-column-are-dropped.md): After `sort` by a later column, the rows above the header were dropped.
- [run-fails-for-a-stopped-runs-memory](run-fails-for-a-stopped-runs-memory.md): A run failed for the memory that a stopped run's thread still held.
- [rows-above-a-header-are-dropped-as-a-title](rows-above-a-header-are-dropped-as-a-title.md): Rows of data above a CSV header were dropped as a title.
- [run-keep-reuses-a-forgotten-number](run-keep-reuses-a-forgotten-number.md): After a restore, `run --keep` gave a forgotten run's number again, and an earlier run passed for the latest.
- [run-keep-then-recover-in-a-copy-founds-again](run-keep-then-recover-in-a-copy-founds-again.md): `run --keep` and then `recover` in a copy founded an empty cluster.
- [run-waits-for-a-twin-that-never-comes](run-waits-for-a-twin-that-never-comes.md): A confirmed run never ends if its client dies before the twin is submitted.
- [run-waits-for-ever-for-a-forgotten-worker](run-waits-for-ever-for-a-forgotten-worker.md): A run that fitted the rest waited without end for a forgotten worker.
- [runs-share-one-heap](runs-share-one-heap.md): Runs share one heap.
- [runs-wait-for-holders-or-space](runs-wait-for-holders-or-space.md): A run waited minutes for a checkpoint that took seconds to compute.
- [s3-gzip-with-empty-members-overflows-a-nodes-stack](s3-gzip-with-empty-members-overflows-a-nodes-stack.md): A gzip object with many empty members failed its run.
- [s3-input-unpacks-unread-gzip-results](s3-input-unpacks-unread-gzip-results.md): With input in S3, a `.gz` result that nobody opened refused the run.
- [s3-loser-leaves-results-in-the-winners-prefix](s3-loser-leaves-results-in-the-winners-prefix.md): A run that lost a shared prefix left its other results there.
- [s3-lost-reply-fails-a-finished-upload](s3-lost-reply-fails-a-finished-upload.md): One lost reply from S3 failed an upload that had succeeded.
- [s3-lost-reply-still-fails-a-medium-result](s3-lost-reply-still-fails-a-medium-result.md): One lost reply from S3 still failed the upload of a result of a few MB.
- [s3-one-throttled-read-fails-the-run](s3-one-throttled-read-fails-the-run.md): One throttled read failed a run.
- [s3-out-deletes-a-users-object-named-manifest](s3-out-deletes-a-users-object-named-manifest.md): `--out s3://BUCKET/PREFIX` deleted whatever lay at `PREFIX.manifest`.
- [s3-out-overwrites-another-runs-results](s3-out-overwrites-another-runs-results.md): `--out s3://` overwrote another run's results.
- [s3-run-fails-on-a-node-whose-clock-is-off](s3-run-fails-on-a-node-whose-clock-is-off.md): One node with a wrong clock failed a run that read S3.
- [s3-run-fails-though-the-bucket-keeps-the-null-version](s3-run-fails-though-the-bucket-keeps-the-null-version.md): A replaced object failed a run, though the bucket had kept it.
- [s3-same-etag-is-stale](s3-same-etag-is-stale.md): `--reuse` and `--key` gave the old result for an object with new bytes.
- [s3-upload-hangs-on-a-silent-server](s3-upload-hangs-on-a-silent-server.md): An upload to S3 had no timeout while it sent.
- [s3-wiring-gets-the-limit-without-the-compiler](s3-wiring-gets-the-limit-without-the-compiler.md): A sound wiring on S3 was refused as endless.
- [saved-after-its-copies-are-gone](saved-after-its-copies-are-gone.md): A result was recorded as saved after its copies had been destroyed.
- [saved-on-one-disk-while-founding](saved-on-one-disk-while-founding.md): A result counted as saved on one disk while the first nodes were joining.
- [saved-result-comes-back-unconfirmed](saved-result-comes-back-unconfirmed.md): A client heard of a run's end before any index had it.
- [scala-collections-refused](scala-collections-refused.md): Scala's collections are refused.
- [second-check-fells-leader-after-leader](second-check-fells-leader-after-leader.md): The leader's check of a program brought down leader after leader.
- [second-download-takes-another-runs-result](second-download-takes-another-runs-result.md): A download that was tried again could take another run's result.
- [second-fetch-deletes-the-manifest](second-fetch-deletes-the-manifest.md): Repeating a finished download deleted its manifest.
- [second-recovery-gives-numbers-again](second-recovery-gives-numbers-again.md): A second recovery skipped no numbers.
- [second-recovery-leaves-restartable-runs-failed](second-recovery-leaves-restartable-runs-failed.md): A run that one recovery could not start stayed failed, though a second found its start.
- [second-recovery-renumbers-a-restored-run](second-recovery-renumbers-a-restored-run.md): A second recovery gave a restored run a new number, if only a seat's log knew it.
- [second-restore-lets-a-disk-halt-the-cluster](second-restore-lets-a-disk-halt-the-cluster.md): After a second restore, a returning disk halted the recovered cluster.
- [second-restore-lets-the-rule-delete-a-held-run](second-restore-lets-the-rule-delete-a-held-run.md): After a second restore with no reboot between, the rule deleted a held run.
- [second-task-fills-the-heap-unexcused](second-task-fills-the-heap-unexcused.md): A second task that filled the heap in its first slice failed the run.
- [sending-foreach-differs-from-java](sending-foreach-differs-from-java.md): A `forEach` that sends could give another answer than Java.
- [serve-keeps-every-fetched-results-path](serve-keeps-every-fetched-results-path.md): A client leaked heap for each result that it fetched.
- [sent-values-differ-from-java](sent-values-differ-from-java.md): One array in two places arrives as two.
- [serve-piles-up-unpacked-input-and-fails-a-sweep](serve-piles-up-unpacked-input-and-fails-a-sweep.md): `idem serve` kept the unpacked input of earlier submissions.
- [set-archive-passes-a-restored-cluster](set-archive-passes-a-restored-cluster.md): Naming another archive made a restored cluster pass for sound.
- [set-changes-how-other-rows-are-read](set-changes-how-other-rows-are-read.md): `--set` of one row made another a thousand times smaller.
- [set-from-an-older-folder-passes-a-restored-cluster](set-from-an-older-folder-passes-a-restored-cluster.md): An outdated folder let a restored cluster leave its witness.
- [set-garbles-non-ascii-without-a-locale](set-garbles-non-ascii-without-a-locale.md): Without a locale, `--set region=Zürich` was garbled, and a wrong total was saved.
- [settled-group-does-not-outlive-a-zone](settled-group-does-not-outlive-a-zone.md): With one server stopped, a settled group in three zones did not outlive a zone.
- [shards-settle-slowly-after-a-fault](shards-settle-slowly-after-a-fault.md): A fault can cost a pipelined job more than its target.
- [shared-decoder-table-is-open](shared-decoder-table-is-open.md): A first state could hold the decoders' shared row anywhere, and a MIME encoder nowhere.
- [shared-range-caches-its-size](shared-range-caches-its-size.md): A constant range of a TreeSet was shared, though reading it changes it.
- [shared-tasks-fail-a-run-after-two-restarts](shared-tasks-fail-a-run-after-two-restarts.md): Shared tasks failed a run by restarting its node twice.
- [shared-tasks-fill-the-heap](shared-tasks-fill-the-heap.md): Large tasks that followed small ones ran on all cores at once, and failed their run.
- [short-lived-run-keeps-its-bytes](short-lived-run-keeps-its-bytes.md): A run that was deleted as it ended kept its bytes for half an hour.
- [short-outage-restarts-the-whole-run](short-outage-restarts-the-whole-run.md): An outage of 31 s sent a run back to its beginning.
- [silent-s3-stalls-runs-that-read-a-folder](silent-s3-stalls-runs-that-read-a-folder.md): A silent S3 server stalled runs that did not use it.
- [slow-link-never-gets-results](slow-link-never-gets-results.md): A client on a slow link gave up on results that were arriving.
- [slow-link-never-seats-a-voter](slow-link-never-seats-a-voter.md): On a slow network a restarted node never became a voter again.
- [slow-submission-is-collected](slow-submission-is-collected.md): A slow submission was accepted after its first blobs had been collected.
- [slow-syncs-elect-nobody](slow-syncs-elect-nobody.md): Voters whose syncs were slow elected nobody.
- [slow-votes-are-split](slow-votes-are-split.md): Slow votes were split, and a dead leader went seconds without a successor.
- [small-gzip-files-fill-the-heap-and-hang-submit](small-gzip-files-fill-the-heap-and-hang-submit.md): Many small gzip files filled the client's heap, and `submit` might then never return.
- [small-results-use-up-the-inodes](small-results-use-up-the-inodes.md): Small results used up the inodes, and after the next election the cluster never answered.
- [small-shared-parts-are-copied](small-shared-parts-are-copied.md): Small parts of a shared value count as each holder's own.
- [snapshot-takes-the-logs-room](snapshot-takes-the-logs-room.md): A snapshot that had no room took what was left for the log.
- [some-runs-fail-in-an-upgrade](some-runs-fail-in-an-upgrade.md): A run whose wiring had read over 256 MiB failed in an upgrade.
- [sort-after-a-hot-join-fills-the-heap](sort-after-a-hot-join-fills-the-heap.md): A sort after a join with a hot key filled a heap.
- [sort-by-changing-keys-fails-a-run](sort-by-changing-keys-fails-a-run.md): A sort by keys that changed meanwhile failed a run.
- [sorted-rows-with-an-empty-field-are-dropped](sorted-rows-with-an-empty-field-are-dropped.md): After `sort`, rows with an empty field were still taken for a title.
- [sorted-sample-quantile-one-too-high](sorted-sample-quantile-one-too-high.md): A sorted sample's quantile was one value too high.
- [sound-parts-are-refused-by-their-names](sound-parts-are-refused-by-their-names.md): Sound parts were refused as copies, or as packed.
- [spark-interval-is-read-as-a-number](spark-interval-is-read-as-a-number.md): An interval of Spark, or a period with only the note of pandas, was read as a number.
- [spark-temporary-at-the-top-is-summed-as-rows](spark-temporary-at-the-top-is-summed-as-rows.md): An unfinished Spark table was read unless it was named by its folder.
- [spawn-rules-skipped](spawn-rules-skipped.md): The rules on a child's interface were skipped when reflection threw.
- [spill-restart-says-null](spill-restart-says-null.md): A restart for an unreadable spill gave `null` as its reason.
- [spilling-node-waits-for-a-commit](spilling-node-waits-for-a-commit.md): A node that spills can still stop its objects for a commit.
- [spot-check-disputes-a-kernel-that-reads-a-constant](spot-check-disputes-a-kernel-that-reads-a-constant.md): A spot check failed a sound run whose kernel read a constant table.
- [spot-check-disputes-a-serve-of-null](spot-check-disputes-a-serve-of-null.md): A spot check disputed a request that served nobody.
- [spot-checks-miss-an-erring-node](spot-checks-miss-an-erring-node.md): Spot checks missed a node that erred in most of its requests.
- [stack-overflow-pins-the-worker](stack-overflow-pins-the-worker.md): A stack overflow left the worker pinned.
- [stale-answers-beside-a-disk-that-knows-better](stale-answers-beside-a-disk-that-knows-better.md): Commands gave stale answers, with a warning, though a live disk knew better.
- [stall-unbounds-every-queue](stall-unbounds-every-queue.md): One deep queue loosened every other for good.
- [stall-waits-for-a-quiet-run](stall-waits-for-a-quiet-run.md): A stall of flow control lasted for as long as any other object worked.
- [stalled-voters-wait-out-their-timeouts](stalled-voters-wait-out-their-timeouts.md): After stalls, voters waited out their long timeouts though the leader had stepped down.
- [starved-voters-hold-elections](starved-voters-hold-elections.md): Starved voters held elections until their timeouts had grown.
- [status-blames-mended-disks](status-blames-mended-disks.md): `status` went on blaming disks that had been mended.
- [status-drops-queued-requests](status-drops-queued-requests.md): `idem status` could delete queued requests.
- [status-fails-when-a-run-is-deleted-meanwhile](status-fails-when-a-run-is-deleted-meanwhile.md): `status` failed if a run was deleted while it asked the nodes.
- [status-fails-without-the-receipt](status-fails-without-the-receipt.md): `status RUN` showed nothing if the run's receipt was lost.
- [status-gives-two-runs-one-place](status-gives-two-runs-one-place.md): A listing gave two queued runs one place.
- [status-json-zeroes-a-finished-run](status-json-zeroes-a-finished-run.md): `status --json` gave a finished run 0 objects and 0 requests.
- [status-says-failed-during-a-recovery](status-says-failed-during-a-recovery.md): `status` listed a forgotten run as failed while a recovery added it.
- [steady-delay-stops-the-cluster](steady-delay-stops-the-cluster.md): A steady delay stopped the cluster.
- [strangers-use-up-the-descriptors](strangers-use-up-the-descriptors.md): Idle connections without the key stopped a cluster from saving.
- [stream-ignores-credit](stream-ignores-credit.md): Requests from a stream were never held back.
- [stream-of-large-values-is-never-forgotten](stream-of-large-values-is-never-forgotten.md): A stream or history of large values was forgotten at one value a commit.
- [submit-takes-quadratic-time-in-the-wirings-futures](submit-takes-quadratic-time-in-the-wirings-futures.md): A submission took time that was quadratic in the futures that its wiring passed on.
- [submitted-file-is-not-synced](submitted-file-is-not-synced.md): A power cut could take a run out of the file `submitted`.
- [submitter-chooses-identity-and-origin](submitter-chooses-identity-and-origin.md): A submitter could take a deleted run's identity.
- [submitter-is-not-sandboxed](submitter-is-not-sandboxed.md): Nodes ran whatever first state a submitter sent.
- [substitute-skips-an-override](substitute-skips-an-override.md): A rewrite skipped the program's own override of a JDK method.
- [successor-and-founder-evict-each-other](successor-and-founder-evict-each-other.md): Two nodes under one host name replaced each other without end.
- [successor-loses-its-seat-at-a-drain](successor-loses-its-seat-at-a-drain.md): A node at a removed one's address lost its replica at a mere drain.
- [sums-pass-a-missing-inner-list](sums-pass-a-missing-inner-list.md): A `SHA256SUMS` that named only an inner list passed without it.
- [surplus-copies-are-never-dropped](surplus-copies-are-never-dropped.md): A copy that stood in for an absent holder stayed when that was back.
- [surviving-disk-stops-the-recomputing](surviving-disk-stops-the-recomputing.md): Any surviving disk kept a restored run from computing its lost results.
- [sweep-repeats-a-run-for-reordered-settings](sweep-repeats-a-run-for-reordered-settings.md): A keyed sweep started a second run for the same settings in another order.
- [task-cell-never-forgotten](task-cell-never-forgotten.md): A restored task's future was never forgotten.
- [task-results-fill-the-heap](task-results-fill-the-heap.md): Tasks filled the heap while their reader waited for a commit.
- [tasks-have-no-flow-control](tasks-have-no-flow-control.md): Waiting tasks were not bounded.
- [tasks-pile-up-behind-an-endless-one](tasks-pile-up-behind-an-endless-one.md): Tasks that piled up behind an endless one stopped their shard.
- [the-wrong-run-is-stopped](the-wrong-run-is-stopped.md): A harmless run was stopped just after a greedy one.
- [tied-roll-call-delays-a-verdict](tied-roll-call-delays-a-verdict.md): A tied roll call delayed a verdict.
- [too-many-stale-disks](too-many-stale-disks.md): Voters whose disks all go back serve the older state.
- [translated-errors-hide-a-refusal](translated-errors-hide-a-refusal.md): In another language, a refused connection was not recognised.
- [trap-in-an-initializer-is-silent](trap-in-an-initializer-is-silent.md): A forbidden call in a library's initializer silently changed the answer.
- [trims-hide-a-shared-receipt](trims-hide-a-shared-receipt.md): After many equal runs, an older one's manifest lacked its receipt.
- [tripwire-fails-a-run-that-fits](tripwire-fails-a-run-that-fits.md): A run that filled under half of the heap was stopped for lack of memory.
- [tutorial-does-not-build-after-idem-new](tutorial-does-not-build-after-idem-new.md): The tutorial did not build after the README's `idem new`.
- [twin-names-the-wrong-object](twin-names-the-wrong-object.md): A disagreement with a twin named an object that was only sent the difference.
- [twin-nodes-empty-the-queue](twin-nodes-empty-the-queue.md): Idle nodes for twins let every run out of the queue.
- [twins-results-stay-in-every-heap-and-on-every-disk](twins-results-stay-in-every-heap-and-on-every-disk.md): A twin's results stayed in every heap and on every disk.
- [two-confirmed-hashes-hold-up-every-drain](two-confirmed-hashes-hold-up-every-drain.md): Two confirmed hashes for one name held up every drain, and all collection, for good.
- [two-machines-go-back-whole](two-machines-go-back-whole.md): Two machines that go back whole revive the three voters of their time.
- [two-nodes-one-empty-disk-never-returns](two-nodes-one-empty-disk-never-returns.md): In a cluster of two, an empty disk never caught up.
- [two-old-disks-lose-saved-run](two-old-disks-lose-saved-run.md): Two old disks of five, and a slow third node, lost a saved run.
- [two-old-disks-of-a-regrown-cluster](two-old-disks-of-a-regrown-cluster.md): Two old disks revived a group that had grown again.
- [two-old-founders-of-a-grown-cluster](two-old-founders-of-a-grown-cluster.md): Two old disks among the first three voters revived that group.
- [two-recovered-foundings-both-serve](two-recovered-foundings-both-serve.md): Two foundings that had each been recovered both went on serving.
- [two-runs-restart-a-node-without-end](two-runs-restart-a-node-without-end.md): Two runs could restart a node without end.
- [two-ups-lose-the-nodes](two-ups-lose-the-nodes.md): After two `cluster up`s at once, `down` could not stop the nodes.
- [two-waits-on-one-folder](two-waits-on-one-folder.md): One of several waits for a run failed if they shared a folder.
- [unacked-batches-store-large-values](unacked-batches-store-large-values.md): Small batches that were not yet acked made checkpoints store large values.
- [unborn-child-escapes-the-replay-check](unborn-child-escapes-the-replay-check.md): The futures of a child that a replay is slow to spawn are not compared.
- [unconfirmed-change-passes-for-a-failed-one](unconfirmed-change-passes-for-a-failed-one.md): A `delete` that had deleted its run said only to try again later.
- [unfit-spare-holds-the-group-up](unfit-spare-holds-the-group-up.md): A spare that could take no replica held the group up.
- [unknown-object-is-no-bad-usage](unknown-object-is-no-bad-usage.md): `status --object` exited with 1 for a name that the run does not have.
- [unlike-jdk-objects-are-the-same](unlike-jdk-objects-are-the-same.md): == was true for some of the JDK's objects that are not the same.
- [unread-digest-empties-the-ledger](unread-digest-empties-the-ledger.md): One error in reading a snapshot's digest left a voter with an empty ledger.
- [unread-failure-is-done](unread-failure-is-done.md): A request that threw into a future that nobody read was never reported.
- [unread-input-must-fit-the-heap](unread-input-must-fit-the-heap.md): An input file that the program never read had to fit in the heap.
- [unreadable-copy-counts-as-sound](unreadable-copy-counts-as-sound.md): A copy that gave an I/O error was never replaced.
- [unreadable-index-lets-results-be-collected](unreadable-index-lets-results-be-collected.md): One read error in an index let the last copies be deleted.
- [unreadable-input-link-dropped](unreadable-input-link-dropped.md): An input that was a broken link was left out.
- [unsettled-cluster-bears-fewer-losses](unsettled-cluster-bears-fewer-losses.md): A new voter votes before it has copies.
- [unwritable-disk-shown-as-ok](unwritable-disk-shown-as-ok.md): A node that could store nothing was shown as `ok`.
- [unwritten-output-is-done](unwritten-output-is-done.md): A command that could not write its answer exited with 0.
- [up-fails-after-a-remove-from-a-copy](up-fails-after-a-remove-from-a-copy.md): `cluster up` failed for good after a `remove` that was made with a copy of the folder.
- [up-in-a-clients-folder-founds-again](up-in-a-clients-folder-founds-again.md): `cluster up` on a client's copy of the folder began a second history.
- [up-kills-a-drained-node](up-kills-a-drained-node.md): A drained voter that was restarted got no seat.
- [up-starts-a-removed-node](up-starts-a-removed-node.md): `cluster up` started a removed node again, if its folder had been lost.
- [up-then-recover-in-a-copy-founds-again](up-then-recover-in-a-copy-founds-again.md): `cluster up` and then `recover` in a copy founded an empty cluster.
- [upgrade-fails-a-run](upgrade-fails-a-run.md): An upgrade can fail a run that is under way.
- [upgrade-turns-a-finished-base-into-a-failed-run](upgrade-turns-a-finished-base-into-a-failed-run.md): A rolling upgrade turned a finished base into a failed run.
- [valid-jar-called-damaged](valid-jar-called-damaged.md): The check called a valid method of moderate size damaged.
- [vanished-folder-begins-a-history](vanished-folder-begins-a-history.md): A running founder whose folder was emptied led an empty history.
- [vanished-folder-comes-back-in-format-0](vanished-folder-comes-back-in-format-0.md): A new seat made a vanished data folder again, and its node could not start on that.
- [vector-loop-swaps-two-stores](vector-loop-swaps-two-stores.md): A hot loop did two stores into one array in the wrong order.
- [vector-loop-throws-on-a-guarded-null-table](vector-loop-throws-on-a-guarded-null-table.md): A hot loop threw on a null table that it tested for.
- [verify-archive-ignores-the-given-input](verify-archive-ignores-the-given-input.md): `verify --archive` ignored `--input`, and called it identical.
- [verify-blames-the-caller](verify-blames-the-caller.md): `verify` blamed the caller of the object that replied otherwise.
- [verify-cannot-locate-some-differences](verify-cannot-locate-some-differences.md): `verify` notices some differences that it can't locate.
- [verify-cant-check-a-stopped-run](verify-cant-check-a-stopped-run.md): `verify` failed, or never ended, on a run that was stopped.
- [verify-fills-the-heap-with-late-allocation](verify-fills-the-heap-with-late-allocation.md): `verify` of a stopped run started too much work if that took its memory late, or too little.
- [verify-gives-up-10-s-after-a-hog](verify-gives-up-10-s-after-a-hog.md): `verify` of a stopped run gave up ten seconds after any object ran out of memory.
- [verify-hangs-on-a-stall-beside-work](verify-hangs-on-a-stall-beside-work.md): `verify` of a stopped run never ended if a queue was full beside an endless object.
- [verify-ignores-the-programs-name](verify-ignores-the-programs-name.md): `verify` passed over an altered name of the program.
- [verify-of-a-stopped-run-fills-the-heap](verify-of-a-stopped-run-fills-the-heap.md): `verify` of a stopped run started all waiting work at once.
- [verify-passes-an-altered-archive](verify-passes-an-altered-archive.md): `verify --archive` passed another run's record, and a list of results that was cut down.
- [verify-passes-an-edited-example-manifest](verify-passes-an-edited-example-manifest.md): `verify` passed any histories for an example whose code hash was edited.
- [verify-refuses-an-upgraded-example](verify-refuses-an-upgraded-example.md): `verify` refused a sound run of an example that had gone through an upgrade.
- [verify-passes-withheld-results](verify-passes-withheld-results.md): `verify` exited with 0 for a record from which results were withheld.
- [verify-refuses-old-sound-runs](verify-refuses-old-sound-runs.md): `verify` can't confirm some sound runs of an earlier release.
- [verify-rejects-an-earlier-build](verify-rejects-an-earlier-build.md): `verify` called an exact repeat of an earlier build's run different.
- [verify-starves-behind-endless-objects](verify-starves-behind-endless-objects.md): `verify` never ended on a cancelled run with as many endless objects as cores.
- [verify-waits-for-a-failed-object](verify-waits-for-a-failed-object.md): `verify` of a stopped run waited for ever for an object that had run out of stack or heap.
- [voters-on-one-machine-keep-one-copy](voters-on-one-machine-keep-one-copy.md): Three voters on one machine kept one copy of each result.
- [voters-run-programs-when-five-of-104-nodes-are-away](voters-run-programs-when-five-of-104-nodes-are-away.md): A large cluster lost its protections when a few nodes were away.
- [voters-touch-their-heaps-while-all-wait](voters-touch-their-heaps-while-all-wait.md): After a power cut, the election waited for the voters to touch their heaps.
- [wait-fails-in-a-recovery-with-an-archive](wait-fails-in-a-recovery-with-an-archive.md): With an archive, a recovery ended every waiting client.
- [wait-fails-on-a-run-that-it-has-archived](wait-fails-on-a-run-that-it-has-archived.md): `wait` exited with 1 on a run that it had just fetched and archived.
- [wait-gives-up-in-an-outage](wait-gives-up-in-an-outage.md): `wait` gave up if an outage had already begun.
- [waiting-client-skips-results-after-a-restore](waiting-client-skips-results-after-a-restore.md): After a restore, a waiting `submit --out` left results out.
- [warm-up-ends-before-it-begins](warm-up-ends-before-it-begins.md): On a busy machine a node's warm-up ended before its program had run.
- [warm-up-takes-a-nodes-port](warm-up-takes-a-nodes-port.md): A warm-up could take a node's port.
- [what-no-check-can-catch](what-no-check-can-catch.md): Four limits of checking, and why they stay.
- [whole-audit-in-parts-passes-altered-record](whole-audit-in-parts-passes-altered-record.md): An audit in parts, and `replay`, passed altered records.
- [wiring-process-ignores-the-temporary-folder](wiring-process-ignores-the-temporary-folder.md): A process that wired a run again ignored the chosen temporary folder.
- [withdrawn-pins-stall-a-run](withdrawn-pins-stall-a-run.md): Forgetting a long chain of values made a run crawl.
- [worker-key-forges-and-destroys](worker-key-forges-and-destroys.md): A worker's key could destroy saved runs.
- [wrong-base-stays-usable](wrong-base-stays-usable.md): A run that `verify` had found wrong could still be reused.
- [wrong-guesses-move-shards](wrong-guesses-move-shards.md): A large run moved the shards of sound machines at their judges' warning.
- [wrong-refusals](wrong-refusals.md): Some sound input and programs were refused.
- [zeroed-sector-cuts-the-log](zeroed-sector-cuts-the-log.md): A sector of zeros in a voter's log took the confirmed entries after it.
