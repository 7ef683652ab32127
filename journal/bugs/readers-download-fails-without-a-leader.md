# A reader's download went on after an outage, and still failed for a few results

**Found by** a tester of [the fix that it came with](revocation-binds-only-who-heard.md).

**How it showed.** With TLS, two of three voters were killed for 80 s during a reader's `results --out`. The third had every result. The download stalled, went on when the voters returned, and still exited with 1, `no leader answered in 60 s`, with a few results missing. The owner's download fetched all 150. Nothing was lost.

**Cause.** Without a leader, `RevocationLease` refuses a reader its blobs. The fetch does try again, but `Transfers.await` asks the leader for the status whenever a transfer is slow, and that gives up after the client's patience of 60 s. `Downloads` went on to the next results, and never came back to those that had been under way.

**Fix.** At the end of `results --out`, a download that gave up though a holder was live gets a second try, if any blob has arrived since. The nodes refuse as before.

**Test.** `DownloadsTest.resultsThatGaveUpInAnOutageAreFetchedOnceItIsOver`, which fails without the fix. With it, the tester's case fetched all 150, in one try.

**Second fix.** If no leader returned, the command failed only after a minute for every four results that were left. A client that needs a leader now stops once twelve fetches in a row have given up, which takes three minutes, and says that no leader answered.
A refusal never counts as a missing copy, so it calls no result lost. The same command then fetches the rest. `DownloadsTest.anOutageThatLastsEndsAReadersDownloadWithItsCause` saw 200 waits without the fix.

**Cost.** A reader still needs a leader, since a node without one can't tell whether it has been revoked. `idem wait` waits through any outage.
