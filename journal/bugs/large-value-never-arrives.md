# A large value that held a future was sent again in every epoch

**Found by** an independent review.

**How it showed.** In 3 of 6 seeds with a narrow wire, a run with no fault sent one value hundreds of times, and never ended.

**Cause.** Nobody pins the futures that a parcel mentions while it travels, so a shard that has taken a later checkpoint threw it away and asked again.
An idle run's epochs are shorter than a large value's journey, so every copy came too late.

**Fix.** The late parcel tells the shard which futures the next copy will mention, and it pins them from then on, as it would have if it had opened
the parcel. It opens a copy of any age if it has pinned all that it mentions in every epoch since that was packed. None of this is checkpointed:
a restored shard asks afresh.

**Test.** `SlowValuesTest`.

**Cost.** Such a value still travels two or three times. No format or protocol changes.
