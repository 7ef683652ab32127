# `idem simulate` reported success for schedules that it had not run

**Found by** an independent review, as a lead.

**How it showed.** With the largest seed and ten schedules it said "kept every promise" at once.

**Cause and fix.** The end of the range of seeds overflowed, so the range was empty. The seeds now wrap around.

**Test.** `CampaignTest`.

**Cost.** None.
