# A run that lost a shared prefix left its other results there

**Found by.** A tester of the fixes to `--out s3://`.

**How it showed.** Two overlapping runs had one prefix. The faster delivered `r-0` and `r-1`. The slower exited with 1, as it should, but had added its `r-2` and `r-3`.

**Cause.** Before the upload only names were compared, and then all files went up at once.

**Fix.** The names that are already taken are tried first. That overwrites nothing, and fails if the bytes differ, before any other result is sent.

**Test.** `BucketOutTest.norDoesItAddItsOtherResultsIfItHasAllOfThoseNames`, which failed without the fix.

**Cost.** None. By reasoning, two runs that upload at the same moment can still each add some files, and then at least one exits with 1.
