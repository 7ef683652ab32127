# A retry with the same settings in another order was refused

**Found by.** A tester of the clients.

**How it showed.** Exit code 2, "the key k belongs to run 1, which has another input". `verify` with `--set` in another order called the input different.

**Cause.** The order of `--set` was in the hashed record, and in the rows that it adds to `settings.csv`.

**Fix.** Settings are applied and recorded in the order of their keys, so the program sees the same bytes. Runs of version 0.2.0 recorded them as typed. So `verify`, a retry
and a twin take the order from the run's record if that has the same settings.

**Test.** Two cases of `KeysTest`, one of them for a record that is not sorted.

**Cost.** A program that looks at the order of added rows sees another one. A submission with a key and several settings asks the cluster before the check, and no longer during it.
