# After one outage, `submit --out` never asked again for results whose listed holders were down

**Found by** a reader of [the fix that it came with](results-out-waits-a-minute-for-each-result.md).

**How it showed.** The second try at the end of a run threw the first one's error, without a fetch. That could have waited for a holder, or found a copy on another disk.

**Cause.** `Downloads.away` was never cleared.

**Fix.** It is cleared before the second try, which then waits once more.

**Test.** `DownloadsTest.aResultThatIsTriedAgainLaterIsAskedForAgain`, which fails without the fix.

**Cost.** If the holders stay down, the command fails a minute later.
