# A reader's download went on after an outage, and still failed for a few results

**Found by** a tester of [the fix that it came with](revocation-binds-only-who-heard.md).

**How it showed.** With TLS, two of three voters were killed for 80 s during a reader's `results --out`. The third had every result. The download stalled, went on when the voters returned, and still exited with 1, `no leader answered in 60 s`, with a few results missing. The owner's download fetched all 150. Nothing was lost.

**Cause.** Without a leader, `RevocationLease` refuses a reader its blobs. The fetch does try again, but `Transfers.await` asks the leader for the status whenever a transfer is slow, and that gives up after the client's patience of 60 s. `Downloads` went on to the next results, and never came back to those that had been under way.

**Fix.** At the end of `results --out`, a download that gave up though a holder was live gets a second try, if any blob has arrived since. The nodes refuse as before.

**Test.** `DownloadsTest.resultsThatGaveUpInAnOutageAreFetchedOnceItIsOver`, which fails without the fix. With it, the tester's case fetched all 150, in one try.

**Left.** A reader still needs a leader. The command fails if the outage outlasts the wait of its last results, or if another of over a minute hits the second try. The same command then fetches the rest.
By reading, if no leader ever returns, it fails only after a minute for every four results that are left.
