# A keyed sweep started a second run for the same settings in another order

**Found by.** A tester of the clients.

**How it showed.** The repeat of a sweep whose dictionaries had another order ran every variant again, into new folders.

**Cause.** A variant's label, and so its key, followed the dictionary's order.

**Fix.** A variant takes the label of an earlier run of that sweep with the same pairs. Labels are not simply sorted, since earlier sweeps' keys and folders must still be found. One that is too long is sorted before it is shortened.
Two sweeps that begin at the same moment, in different orders, may still both start a run.

**Test.** `test_a_sweep_repeats_no_run_for_settings_in_another_order`.

**Cost.** A sweep with a key lists the runs once.
